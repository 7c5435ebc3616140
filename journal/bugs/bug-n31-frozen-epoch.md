# N31 and the commands of N22: a frozen node passes for the present

Format 4 has replaced the survey and both exceptions: see [the age of a read](../decisions/read-age.md).

Found by an independent tester (a model). Commands printed an old epoch or history, and `join` paid a second bond.

**Cause.** A new client trusted one node's newest block. Only `--dir` compared nodes.

**Fix.** `client/survey.go` and `survey.ts` verify the heads of 8 nodes, and of 64 more if none is recent. The first read costs a survey and a second read.

## Every reachable node is frozen

A survey then finds nothing newer, and only the block's time shows the age. A read now waits while the newest root block is over 10 s old, unless
the root advances at the speed of the local clock (which is then ahead), or over a third of the root's members prove the same height.

**Cost.** A client that reaches a third of the root or less gets the same answers from a halted network as from a minority that is cut off while
the rest continues. It cannot both answer in the first case and refuse in the second, so the manual's "survivors still answer reads" cannot hold for it by default.
The nodes' API still answers. An independent tester (a model) found that the commands had no way to take that answer: `--accept-frozen` and
`acceptFrozen` now do, like `Options.AcceptFrozen`, and the error names them.

**Limits.** An answer can be 10 s old. A node that replays old blocks at their original speed looks like a clock that is ahead, [up to 90 s](bug-clients-3-replayed-root-blocks.md). A cheating fifth and
another 14% of the root that are cut off can together confirm a false halt to a client that reaches nobody else. None of these goes below the client's own root height.

## Why the false halt remains

| Run that must be refused | Twin run that must be answered, with the same messages and local times |
|---|---|
| A cheating fifth and a cut-off 14% prove height h, while the fifth and the unreachable 66% go on | The 66% are down, and the survivors answer reads (CO19) |
| One cheating node replays the chain with a delay d, and the client reaches no current one | The client's clock is ahead by d |

A threshold of 8/15 instead of a third would refuse the first run. It was rejected on paper: it also refuses every read once half of the validators are down,
and the same fifth then uses the second run, for which it needs no cut-off members at all. Only a read token, a trusted clock or one current node tells the runs apart.
`TestReadFailsInAHaltThatOnlyFaultyAndCutOffMembersConfirm` is expected to fail.

## Tests

`TestNewClientLeavesANodeThatReplaysAnOldEpoch` fails on b671b9f. Its first version passed there: the old client took the epoch from the status,
which that version did not freeze. It now freezes the heads and the status, and tries three orders of the nodes.

These fail when their check is removed: `TestReadFromFrozenNodesFailsAsBehind`, `TestConcurrentReadDoesNotMakeAnOldAnswerRecent`, and for TypeScript the frozen proxy and the halted network
of `faultyproxy.test.js`. `TestReadSucceedsWithAClockThatIsAhead` and `TestReadSucceedsInAHaltThatRootMembersConfirm` cover the exceptions.
