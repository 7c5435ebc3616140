# K19: Stalls without a known cause (open, not reproduced)

Known from earlier runs: 39-40 s in two of `cheating-fifth` on 1,000 processes, 10 s in a flood, and 19 s under `mutate-messages`.

| Attempt, simulated | Runs | Slowest payment | Expired |
|---|---|---|---|
| `mutate-messages`, 2 of 12 validators | 600 | 6.2 s | 0 |
| `mutate-messages`, 8 of 40, `mixed`, 200/s for 60 s | 6 | 4.8 s | 0 |
| The behaviors of `cheating-fifth`, on the same network | 6 | 4.9 s | 0 |

The two slowest of the 600 had their backlog in the first seconds after the genesis. `cheating-fifth` needs about 100 cores, and was not
run at its size. The flood was not repeated; the unverified backlog of 114,000 that it showed is now [bounded](bug-k12-leader-queue.md).
A committee near its capacity does stall for 30 s ([K15](bug-k15-committee-falls-behind.md)), which may be the cause of the long runs' stalls.

**Test.** There is no failing case to mark. `TestReportedAttacksStallNoPayment` runs each of the three attacks on 30 simulated `mixed` validators,
through a reshuffle. Every honest payment must settle within 10 s, and it passes. Its flood lasts 10 s, not the 5 minutes of the report.
`TestMutatedMessagesStopNoValidator` now also fails if a payment takes 10 s.
