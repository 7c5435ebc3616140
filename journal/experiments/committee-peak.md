# The peak rate of one committee

## Problem

At 120,000/s of `retail` on 40 committees, the hottest payer's committee needs 9,000/s. With the [first controller](../decisions/block-size.md),
that committee missed 3 s at far lower rates, a backlog drained slowly at first, and slow committees collapsed under overload.

Unless noted, figures are simulated with 2 committees of 25, `mixed` and `wan`, one run for each seed. Temporary edits gave
two shards the block interval of 40, and where stated doubled the CPU costs, delayed root updates or used the scenarios' hardware.

## Block interval and first rate

Above 16 shards, blocks came once in a round. A relay uploads a block only after the leader has, so large blocks took 600-1,400 ms.
Each leader also started at 512 payments a block, and took its latency target from empty blocks, which need no relay.

Three changes landed together (21a434e), and were not measured apart. A shard with over 4,096 payments/s makes a block every half round.
The target is fixed. A term starts at the rate that the measured capacities of its leader and quorum suggest.

| Run | Before | After |
|---|---|---|
| 19,000/s, worst committee's p99, seeds 1 / 2 | 8.3 / 9.2 s | 2.2 / 1.7 s |
| 11,000/s with `--internet` | 2.7 s | 1.5 s |

After a stall of 20 s, the first second now has 14,019, 12,893 and 14,519 transfers (d3775cd, seeds 1-3); it had 4,900-8,400.
That is 96%, **78%** and 94% of each run's best second, so one seed misses 90%.

## Pauses of the root

On 1,000 real processes at 60,000/s, the hot committee still had a p99 of 9-12 s, and the others 3.8 s (measured). Its trace showed gaps
of about 2 s. Half-round blocks had filled its pipeline first. The late certificates after the gap cut the limit, and with it the queue,
so the leader refused the hot payer, whose oldest transfers then yielded to newer ones in the client.

We reproduced it with doubled CPU costs, root updates that are 400 ms late and pause for 1.9 s in every 9 s, and one payer at 3,400/s.

| Build, each adding to the previous | That payer's p99, seeds 1 / 2 / 3 |
|---|---|
| Before | 3.8 / 4.3 / 12.9 s |
| The queue follows the recent peak of the limit | 6.2 / 3.6 / 4.7 s |
| **Half-round blocks use only half of the pipeline** | 3.4 / 3.3 / 3.4 s, like the other payers, and no refusal |
| The client's window grows faster once refusals end ([patch](committee-peak-window-recovery.patch)) | Identical; rejected |

[hot-committee.md](hot-committee.md) examines the episodes that remained.

## Slot moves during a burst

A move relieved the shard of a bursting payer by a few percent, and froze the moved accounts for 2.1 s even after the burst.
A shard is now not hot while one slot has over three quarters of its load. With 24,000/s for 10 s, the other payers' worst committee had
2.8 s before (seed 2), 2.3 / 2.3 / 2.0 s with the rule, and 2.1 / 2.1 / 1.9 s at d3775cd, where none of the burst expired.
The cost: the neighbors of a lasting flood stay, and only the fair queue protects them.

## Slow leaders under overload

These runs have 2 committees of 100, 80% with 0.12 cores, at 21,000/s. Each unacknowledged forward was copied over up to 16 paths,
which all end at the leader. It received more than the clients sent, and built as little as 600 transfers/s.

| Build | Settled per second |
|---|---|
| 21a434e, 20 s | 3,030; most terms ended as faults |
| A route narrows after timeouts, 20 s | 2,870, with a fifth of the refusals |
| **And a refused member refuses its unsent transfers**, 50 s | 4,240, and 3,760 in the first 20 s; leaders rotate as slow |
| And the rate that members require of a leader falls slowly | 4,400; within the noise, rejected |
| And a refusal shrinks the client's window by 3 ([patch](committee-peak-slow-leaders.patch) for both) | 4,210; rejected |
| 6e6974b, seeds 1 / 2 | 3,930 / 5,030 |
| And the client's window stays above its proven rate ([patch](committee-peak-window-floor.patch)) | 4,440 / 5,030; rejected, because it sent 5.6 copies of each transfer in the burst test |
| d3775cd | 4,740 / 5,970 |

All three patches apply to d3775cd.

**`overload` and `hot-payee` still miss 6,300/s.** In a real committee of 100 at 3,000/s, the leader used 0.17 cores and a voter 0.08
(one profile, on a busy machine). Of the leader's time, execution took 23%, system calls 24%, admission 16% and certificates 8%. So a machine with 0.12 cores
can vote at that rate, but leads only 1,500-2,600/s (simulated), and L2 gives such machines most terms. A rotation takes about 4 s.
Letting a nominee decline would help, but it is a filter that can leave fewer than half of the seats. We did not build it.

## Real processes

`cluster up --validators 40 --committees 20 --accounts 1000000`, then `bench --rate 150000 --duration 15s --seed 1`. Measured alternately
on an idle 32-core AMD EPYC virtual machine. The earlier p99 of 12 s did not recur at d857717, and we did not isolate its cause.

| | d857717 | d3775cd |
|---|---|---|
| p50, ms | 734, 689, 618 | 487, 467, 472 |
| Worst committee's p99, ms | 2,380, 1,215, 1,410 | 770, 710, 730 |
| CPU of the machine, s | 388, 364, 361 | 396, 377, 381 |

Two committees of 25 with `mixed`, `wan` and 20 s of `retail`, measured on a shared machine at a load average of 40-150.
Except at 13,000/s, they had the block interval of 40 shards.

| Rate | Code | Load starts after `cluster up` | Worst committee's p99 |
|---|---|---|---|
| 13,000/s | About 38c4310 | About 50 s | 1.6 s |
| 15,000/s | Just after d3775cd | About 55 s | 1.8 s |
| 18,000/s | About 38c4310; just after d3775cd | 25 s | 2.0 s; 2.0 s |
| 18,000/s | d3775cd, twice | 15 s | **17 s, 20 s** |
| 18,000/s | Before 21a434e | 15 s | **15 s** |

So 9,000/s is at the limit of such a committee. In the second failed run, the busier one carried 7,400-9,000/s, with certificates after 0.8-1 s.
In a passing run no validator used over 0.35 cores. The relays' uplinks are the likely limit, which we did not isolate.
