# cheaters-9: relayed head queries turned a stall into a halt

- **Found by** an independent tester (a model) of cheating validators. It is a regression from [the fix for operator-4](bug-operator-4-running-validators-cannot-answer.md).
- **Symptom.** After a stall of 4 s, 3 cheaters among 15 validators kept the root halted for as long as they sent: no block in 90 s.
- **Cause.** A stalled validator forwarded any number of head queries and reports. The inboxes of two slow members charged them to the honest relays, whose votes then waited behind them.
- **Fix.** A relay forwards one query a second for each root member and target, and one report for each query. A target signs once a second for each member and once for each
  relay, and drops other queries without work.
- **Cost.** A cheater that uses up both allowances of a target can delay its relayed report. It can prolong the same wait by staying silent.
- **Test.** `TestL7RelaysForwardNoFlood` failed before. The tester's script counts 240 blocks in 60 s (one run).
