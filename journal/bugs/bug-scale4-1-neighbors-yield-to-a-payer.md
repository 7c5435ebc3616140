# scale4-1, the client: a hot payer's neighbors expire although the committee could serve them

**Found** in the simulator, while [reproducing scale4-1](../experiments/quarter-cut-off.md), which an independent tester (a model) had found on 1,000 validators.

**How it showed.** A committee that carried about 2,100 transfers/s got 3,000/s from one payer and 1,400/s from others, all through one client, as from a gateway.
The leader serves payers in turn, so only the payer's excess should wait. In 4 of 24 runs, 466-24,849 transfers of the others expired (simulated).
Those four had a trial switch in the root (`keep_capacity` or `no_moves`), which also changes the draws; the client was unchanged.

**Cause.** The first seconds of the fault refused some of the others' transfers, so their shared flow entered its lasting overload, in which it shrinks its window to lower the latency.
But the payer's flow caused that latency, and took whatever was freed. The shared window fell to its minimum. Its own backlog then kept the overload from ending, with no further refusal.

**Fix.** The shared flow is not overloaded while a payer's flow of the same shard has more in flight. This adds a condition; the attempt to replace a rule failed.

| Expired transfers of the others, in those four runs (simulated) | | | | |
|---|---|---|---|---|
| Before | 20,472 | 466 | 7,702 | 24,849 |
| Old refusals decay by a quarter in each second | 0 | 0 | 0 | 0 |
| The shared flow is exempt while a flooding payer gets an eighth of its rate | 0 | 0 | Not run | Not run |
| **It is exempt while a payer has more in flight** | 0 | 0 | 0 | 327 |

**What failed.** Decaying refusals would also cover a payer in another client. But an overload by many payers then ends and restarts in a cycle: 10-20 s after it, the p99 was
32, 29, 17 and over 30 s, against 8, 30, 4 and 28 s (simulated, by seed).

**Cost.** The payer gets less. An overload by many payers alone gave the same figures in four seeds, and with a payer of 300/s beside it the same goodput.
In a committee too slow even for the others, the goodput was 792, 443, 959 and 636/s against 753, 666, 1,373 and 686, and 68,000 of their transfers stayed unsettled in all, against 110,000.
The ordinary load had the same latencies. The scenarios on real processes were not rerun.

**What remains.** A client with many payers still yields to a hot payer of another client, once it has had 1,024 refusals.

**Test.** In `TestNeighborsDoNotYieldToAFloodingPayerOfTheSameClient`, the others' last transfers take 29 s without the fix and 2.9 s with it.
