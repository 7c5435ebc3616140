# K15, the client: its backlog and its window delay recent payments (partly fixed)

**Found by** an independent tester (a model), as a p99 of 22-38 s after an overload, and by a model's review of the design.

| Cause | Test | Old client, in the model |
|---|---|---|
| A transfer that waited 2-4 s went behind the whole backlog. | `TestPauseDoesNotPutRecentTransfersBehindTheBacklog` | 20.8 s after a pause of 4 s |
| An expiring backlog kept the committee saturated unless the leader reported load. | `TestBacklogThatExpiresDelaysNoRecentTransfer` | 3.7 s |
| After 1,024 refusals, the window yielded to latency that another client's payer caused. | `TestPayersDoNotYieldToTheFloodOfAnotherClient` | 20 s |
| Recent transfers overtook the backlog of a stall, against L6. | `TestL6OldestTransfersOfAStallGoFirst` | 28 s after a stall of 15 s |

**Fix.** [One window](../decisions/client-window.md), whose page has the failed trials and the remaining misses.

**Cost.** After a stall, recent transfers wait for its backlog. After an overload, the backlog drains below the peak rate, so more of it may expire.
