# N31 and the commands of N22: a frozen node passes for the present

Found by an independent tester (a model). Commands printed an old epoch or history, and `join` paid a second bond.

**Cause.** A new client trusted one node's newest block. Only `--dir` compared nodes.

**Fix.** `client/survey.go` and `survey.ts` verify the heads of 8 nodes, and of 64 more if none is recent. The first read costs a survey and a second read. A client whose reachable nodes are all frozen cannot tell them from a halted network.

**Test.** `TestNewClientLeavesANodeThatReplaysAnOldEpoch`.
