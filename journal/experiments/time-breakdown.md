# Where the time goes

The main job is a payment from submission to `settled` at 60,000/s. The largest network that we may run has 1,000 processes, so this is shape `wide` (40 x 25, root of 400, 30 million accounts), not the target's 40 x 100.

All figures are measured unless marked. The first section's are from 24 machines of 8 AMD EPYC (Zen 5) virtual cores with AVX-512 off: `mixed`, `wan`, `retail`, 30 s epochs, default settings.
The build has [time-breakdown.patch](time-breakdown.patch) and debug logs. [time-samples.py](time-samples.py) reads each machine's counters, and [time-breakdown.py](time-breakdown.py) prints the tables.
A step on two machines includes their clock error, which is tens of milliseconds. Every 29th payment is traced.

## At 7a378481

One run of 100 s with four reshuffles; nothing expired. The counters of three machines were lost.

### Against the limit

| | Measured | Limit (computed) | Ratio |
|---|---|---|---|
| A typical payment | 1.49 s | 0.47 s | 3.2 |
| The slowest 1% begin at | 2.34 s; 4.26 s in the worst committee | 0.80 s | 2.9; 5.3 |
| CPU time for each transfer and member | 61 µs | 17 µs | 3.6 |

**Latency.** A message takes 50 ms on average and at most 100; one to or from a quorum takes 60. Any design with shard certificates and a root needs eight in a row: the transfer to its leader (50), the block (60), the votes (60),
the credit to the payee's leader (50, which delays the second certificate by that much), the header (50), and the root's proposal and two votes (180). That is 450 ms, with no batching and every message sent directly.
Checking one block of 375 transfers at 0.5 cores and one root block adds about 20 ms. The limit for the slowest takes 100 ms for each message.
**CPU.** The sum of the [floors](cpu-in-wide.md#where-the-time-went) of each kind of work on this processor. With it, 192 cores would carry 450,000/s if all of that work grew with the rate.

### A payment

Means in ms. Typical is the 45th to 55th percentile.

| Phase | Limit | Typical | Slowest 1% | What it waits for |
|---|---|---|---|---|
| Until its block is built | 50 | 214 | 678 | Forwarding, and half a round |
| Build | | 30 | 54 | The leader's CPU |
| Certificate | 135 | 253 | 355 | Two hops through relays, the check, one hop back |
| Until a root block has it | 50 | 220 | 297 | One hop, and half a round |
| Root finality | 185 | 573 | 639 | Six hops: the block and each vote pass through relays or collectors |
| Proof to the client | | 24 | 73 | |
| Credit | 50 | 180 | 665 | The payee's next block |
| Sum | 470 | 1,494 | 2,761 | |

### Each phase across machines

In ms after the leader began to build, in the median round. The slowest 1% of the rounds are in parentheses. A machine that skips a step is not counted.

| Phase | Machines | Half | 90% | Last | The last tenth |
|---|---|---|---|---|---|
| A member has the shard block | 21 | 169 (305) | 202 (402) | 263 (848) | 72% `home` |
| It has voted | 21 | 200 (348) | 278 (658) | 401 (1,569) | 78% `home` |
| A member has the root block | 383 | 187 (356) | 228 (393) | 519 (2,268) | All classes |
| It has voted | 384 | 232 (407) | 301 (511) | 650 (1,529) | 67% `home` |
| It has the notarization | 394 | 382 (557) | 419 (586) | 769 (38,915) | All classes |
| It has the finalization | 394 | 550 (729) | 583 (766) | 969 (39,205) | All classes |
| Any validator knows that it is final | 1,000 | 582 (763) | 801 (1,079) | 6,995 (29,844) | 94% `weak` |

No payment waits for these long tails: a shard needs 55% of its members and the root two thirds, and `weak` machines follow the root in batches by design.

### What the machines did

Percent of the time, at the median validator and at the 90th percentile. The rows overlap, because a process has several threads.

| | `rack` | `desktop` | `home` | `weak` |
|---|---|---|---|---|
| Computing, of its CPU quota | 5, 7 | 19, 24 | 52, 64 | 64, 78 |
| Sending, of its uplink | 1, 2 | 19, 26 | 4, 7 | 2, 8 |
| Receiving, of its downlink | 1, 1 | 4, 4 | 15, 17 | 24, 28 |
| In fsync | 6, 16 | 6, 17 | 6, 15 | 0, 1 |
| Runnable, but waiting for a core of the host (sum of threads) | 40, 63 | 24, 40 | 19, 37 | 6, 11 |
| Shard loop: waiting for its CPU quota or the root loop | 0, 0 | 4, 9 | 12, 23 | 4, 8 |
| Shard loop: waiting for a message or timer | 89, 93 | 84, 90 | 58, 72 | 96, 98 |
| Root loop: waiting for a message or timer | 91, 96 | 89, 95 | 78, 88 | 57, 67 |

The hosts were 16-48% idle, and lost 1-33% of their time to other tenants. A validator was runnable for two to three times as long as it ran, because the 42 validators of a host get each root block at the same instant.

**So the machines mostly wait.** Of a typical payment's 1,490 ms, about 650 are its 13 hops, 380 are the three half rounds until a block, and the other 460 are computing, sending and waiting for a host's core (computed from the tables).

### Why the last payments were last

| Share of the slowest 1% | Committee | Where they waited | Cause |
|---|---|---|---|
| 17% | The hottest payer's, with 7% of the load | 1.3 s for a block under one `desktop` leader, whose host was 16% idle | More work on a slower machine |
| 8% | One under a `rack` leader whose host lost 23% of its time | 1.8 s for a block | A slower machine, then waiting |
| 7% | One with three such leaders | Up to 1 s for a block, and 0.3-0.7 s for its certificate | The same |
| The rest, in shares of 3% or less | Many | Mostly for a block, or for the payee's | Waiting for others |

### Beyond the main job

One run each, on the same machines.

| Load | p50, s | Median committee's p99, s | Worst, s | Expired | Slowest 1%: wait for a block, s | What gave way |
|---|---|---|---|---|---|---|
| `uniform`, 60,000/s | 1.56 | 3.2 | 4.3 | 0 | Not traced | One window of 10 s, in all committees |
| `retail`, 120,000/s | 1.92 | 3.7 | **47** | **37,599** | 11.9 | Only the hottest payer's committee, at 8,900/s. The next worst had 5.6 s. |
| `deep` (10 x 100), 30,000/s | 1.50 | 3.1 | 5.1 | 0 | 2.6 | Two ordinary committees, after slow leaders |

In the last two, the slowest payments lost their time before a block, mostly under leaders on hosts with idle time, while the median `desktop` used a quarter of its quota.
That points to the rules that admit transfers, and not to a lack of CPU time.
[waiting-for-a-block.md](waiting-for-a-block.md) has the episodes, and the five changes that followed.

## At 0b970dea, after those changes

One run with the same workload seed, on 24 **other** machines: Zen 3, which has no AVX-512. They need more CPU time for the same work, and lost only 0-8% of it to other tenants.
So the two sections do not isolate the changes' gain. Nothing expired.

| | Measured | Limit (computed) | Ratio |
|---|---|---|---|
| A typical payment | 1.62 s | 0.47 s | 3.4 |
| The slowest 1% begin at | 2.81 s; 4.20 s in the worst committee | 0.80 s | 3.5; 5.2 |
| CPU time for each transfer and member | 71 µs | 27 µs at these hosts' speed | 2.6 |

| A payment, mean ms | Until its block | Build | Certificate | Until a root block | Root finality | Proof | Credit | Sum |
|---|---|---|---|---|---|---|---|---|
| Typical | 196 | 38 | 266 | 250 | 657 | 40 | 173 | 1,620 |
| Slowest 1% | 664 | 46 | 297 | 890 | 808 | 98 | 382 | 3,185 |

| Phase, ms | Machines | Half | 90% | Last | The last tenth |
|---|---|---|---|---|---|
| A member has the shard block | 21 | 184 (321) | 239 (449) | 291 (863) | 74% `home` |
| It has voted | 21 | 222 (372) | 320 (895) | 436 (1,669) | 93% `home` |
| A member has the root block | 391 | 236 (521) | 289 (570) | 406 (1,853) | 48% `home` |
| It has voted | 389 | 298 (570) | 384 (629) | 601 (1,429) | 91% `home` |
| It has the notarization | 393 | 460 (679) | 514 (739) | 731 (7,983) | 56% `home` |
| It has the finalization | 394 | 643 (829) | 695 (874) | 923 (9,428) | 55% `home` |
| Any validator knows that it is final | 998 | 677 (884) | 843 (1,297) | 13,109 (21,053) | 94% `weak` |

| Percent of the time | `rack` | `desktop` | `home` | `weak` |
|---|---|---|---|---|
| Computing, of its CPU quota | 7, 8 | 23, 28 | 63, 73 | 76, 99 |
| Sending, of its uplink | 1, 2 | 18, 23 | 4, 8 | 3, 13 |
| In fsync | 6, 10 | 6, 10 | 5, 9 | 0, 0 |
| Runnable, but waiting for a core of the host | 51, 70 | 31, 41 | 24, 35 | 7, 11 |
| Shard loop: waiting for a message or timer | 86, 92 | 80, 86 | 45, 60 | 95, 97 |
| Root loop: waiting for a message or timer | 88, 94 | 86, 93 | 68, 80 | 44, 57 |

**The last payments waited for others.** Most were sent in the last 7 s of the run. One root leader lost its run for a missing heartbeat, three shard leaders were replaced within 3 s of that,
and then a second root leader lost its run for omitted headers. No fault was injected, and the first cause was not found. Before that, no 10 s window had a p99 above 2.6 s.

**At 120,000/s these hosts are saturated**: 4-30% idle, with 130 cores of validators and the rest in their tunnels and kernels. The root fell to 2.3 blocks a second. Of the traced payments, the p50 was 2.9 s,
the median committee's p99 5.8 s, and the hottest payer's **58 s**, of which nearly all was the wait for a block. That run has no audit and no count of expiries, because a script stopped the validators too early.

## At af609130, version 5

One run on 28 machines of AMD's family 25, 11-45% idle, which lost 0-38% of their time to other tenants. The tables cover the last 50 s of a load of 70 s. Nothing expired, and there was no audit.
The patch in this directory applies to this commit. [Version 5 at its limits](limits-of-version-5.md) compares it with d197c9fd on the same machines, and finds the same p50.

| | Measured | Limit (computed) | Ratio |
|---|---|---|---|
| A typical payment | 1.59 s | 0.47 s | 3.4 |
| The slowest 1% begin at | 2.30 s; 3.48 s in the worst committee | 0.80 s | 2.9; 4.4 |

| A payment, mean ms | Until its block | Build | Certificate | Until a root block | Root finality | Proof | Credit | Sum |
|---|---|---|---|---|---|---|---|---|
| Typical | 178 | 33 | 275 | 230 | 649 | 67 | 162 | 1,593 |
| Slowest 1% | 658 | 68 | 372 | 251 | 687 | 106 | 431 | 2,573 |

| Phase, ms | Machines | Half | 90% | Last | The last tenth |
|---|---|---|---|---|---|
| A member has the shard block | 21 | 181 (312) | 240 (470) | 307 (843) | 67% `home` |
| It has voted | 21 | 218 (372) | 335 (1,067) | 516 (1,743) | 86% `home` |
| A member has the root block | 377 | 199 (366) | 252 (412) | 4,252 (35,135) | 47% `home` |
| It has voted | 376 | 262 (417) | 360 (525) | 690 (15,899) | 84% `home` |
| It has the notarization | 390 | 443 (591) | 516 (642) | 19,699 (35,242) | 51% `home`, 25% `weak` |
| It has the finalization | 394 | 620 (762) | 698 (857) | 19,945 (35,722) | 49% `home`, 27% `weak` |
| Any validator knows that it is final | 954 | 655 (795) | 742 (970) | 16,097 (36,236) | 55% `weak` |

The root made 3.8 blocks/s. Its last member is now 4-20 s late in the median round, against under 1 s before. No payment waits for it, and the cause was not examined.

**The shares of computing, sending, disk and waiting are missing**: the sampler left no usable output, for a reason that was not found. So is the CPU time for each transfer.

**The last payments waited for a block.** 22% of the slowest 1% were in the hottest payer's committee, which has 7% of the load, and waited 0.9-1.1 s under a `desktop` and a `rack` leader.
13% were under one other `desktop` leader, and waited 1.0 s. The rest came in shares of 4% or less.

## What stands in the way

The aim of twice the limit is missed: 0.94 s for a typical payment.

| Obstacle | Measurement | What would remove it |
|---|---|---|
| 13 hops instead of 8 | Root finality takes 570-660 ms against a limit of 185, and a certificate 250-270 against 135 | Direct votes are 160,000 messages for each step of a root of 400, and a `desktop` cannot upload a block 400 times. It needs a smaller root or fast leaders, and both raise the cheaters' chances. |
| Three waits for a block | About 380 ms | Shorter rounds, for which a `home` machine lacks the CPU: it uses 52-63% of its quota now. [Aligned blocks](../decisions/block-alignment.md) saved about 130 ms in simulation. |
| 42 validators share 8 cores | They are runnable for two to three times as long as they run | One machine for each validator. This part belongs to the test, not to the product. |
| One payer's committee | It gets 8,700/s at 120,000/s. At af609130 nothing expires there, but its p99 is 3-7 s | Cheaper transfers, or spreading one payer over several shards |
| Replacing a slow or faulty leader | It takes 1.2-6 s, which sets the worst committee's p99 | About 0.5 s for each leader ([attacks](attacks-on-1000-processes.md)). A shorter limit ended honest leaders' turns on slow hosts. |
