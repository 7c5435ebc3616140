# scale4-2: a committee is `healthy` while its payments wait 20-40 s

**Found by** an independent tester (a model), on 1,000 validators with a quarter of the machines cut off.

**How it showed.** `status` printed `Worst committee: 1 (healthy)` while that committee's payments waited 20-40 s (measured). The metrics, `/ready` and the dashboard show the same condition.

**Causes.** `overloaded` meant only that the newest header reported refusals.

1. It ignored the waits in that header. In simulation, a committee was `healthy` with a queue that was 10 s old.
2. A client that was refused shrinks its window and keeps its backlog, so the refusals stop while payments wait. Each new leader also starts with empty counters.

**Fix.** A committee is `overloaded` from a header with refusals or a wait of over 3 s, until 15 s have passed without those and without a queue older than a round.
Each validator derives that from the root blocks that it sees. The root state's own ranking is unchanged, because the planner of slot moves reads it.
`/ready` still succeeds, and its line `worst:` names the condition: a failure at every node would make a load balancer drop all of them for one committee.

The rules were compared offline, on the headers of 27 simulated runs of [the hot committee](../experiments/quarter-cut-off.md). In 2,620 s of them, over 100 payments had waited 3 s for their commit. In 658 s, none had.

| Rule (simulated) | `healthy` while they wait | Not `healthy` while none waits |
|---|---|---|
| Before | 1,798 s | 10 s |
| Also the waits in the newest header | 958 s | 12 s |
| That, held for 10 s | 185 s | 136 s |
| That, held for 30 s | 16 s | 322 s |
| Held for 10 s, and extended by a queue | 48 s | 171 s |
| **Held for 15 s, and extended by a queue** | 34 s | 230 s |

In five other runs, which did not choose the rule, the first column fell from 193 to 2.5 s. All the remaining time is within 10 s of the cut, before a final header shows it.
Two runs without a fault, at 4,400/s in that committee, were `healthy` throughout.

**Limits.** The reports are the leader's and unproven, so a cheater can hide or fake the condition, as before. No header shows a client's backlog, so one that outlasts 15 s
of an empty queue stays invisible. A validator that has just started knows no earlier overload. The waits exclude the way to the leader and the payee's shard, whose delay shows as `lagging`.

**Cost.** `overloaded` lasts up to 15 s longer than its cause, also after a single refusal.

**Test.** `TestCommitteeIsOverloadedUntilItsClientsCanHaveNoBacklog` fails without the fix.

## With the client's new window

[That window](../decisions/client-window.md) closes at a queue of one round, before any refusal, and drains an expiring backlog without a queue. So a total of 2 s with such a queue
also starts the condition, and an overload of 30 s or more ends only after 30 s without one. `TestCommitteeIsOverloadedWhileClientsKeepTheirExcessBack` fails without these.

We polled `/ready` twice a second on 10 real validators, and compared it with the client's history (measured, once each). While over 100 payments had waited 3 s, it said `healthy` in 0 of 129
samples of an overload by many payers, and in 3 of 120 of one payer's flood. Those three were its first 2 s, before a final header showed a queue. `status`, the metrics and the dashboard read the same ranking, and were not polled.
