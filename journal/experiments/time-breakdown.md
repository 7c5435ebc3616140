# Where the time goes

The main job is a payment from submission to `settled` at 60,000/s. The largest network that we may run has 1,000 processes, so this is shape `wide` (40 x 25, root of 400, 30 million accounts), not the target's 40 x 100.

All figures are measured unless marked, on 24 machines of 8 AMD EPYC (Zen 5) virtual cores with AVX-512 off: `mixed`, `wan`, `retail`, 30 s epochs, default settings.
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
