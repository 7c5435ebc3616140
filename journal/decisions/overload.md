# Admission under overload

## Problem

The leader's pool held 65,536 payments whatever the committee's speed, and a member and the leader both verified a
transfer before refusing it. The retry hint was a constant. Credits did not count toward a block's size, and a
destination was `busy` only at 131,072 credits. We knew this from the code, and did not measure the old version.

All figures are measured, one run each: 2 committees of 100 on five AMD EPYC virtual machines of 8 cores, with the
client on a sixth. 80% of the validators have 0.12 cores. The load is `retail`, with 30 s epochs and no added delay.
Other changes landed between runs, so no row isolates one gain.

## Options

| Where to decide | Why not, or why |
|---|---|
| Each member, by the age of its oldest transfer | Not built. The signal arrives a second late, in which a threefold load adds two seconds of queue. |
| Each member, by a window of transfers in flight | Not built. 100 minimum windows already exceed a slow committee's rate. |
| **The leader, with a hint that members enforce** | The leader alone knows the queue and the block size. One refusal then covers all transfers until the hint expires. |

A queue limit in time needs a block size that fits the load, and the size lags a step by a few blocks. So the limit
applies only to a queue that has persisted for a second.

For backpressure we rejected a bound on the backlog in proportion to the recent rate, because it refuses every step from
idle. The root times the cursors instead. It must skip a silent source, whose unavailable credits would otherwise close
the destination to everyone.

## What failed

| Version | Observation | Change |
|---|---|---|
| Any member may lead (182d847, 0.15 cores) | At 4,000/s, slow leaders drove the block limit to 64 and settled under 1,000/s. Smaller blocks cannot help when the leader is the bottleneck. | Loaded shards get strong leaders, and refusals count as load. 10,000/s then had a p99 of 2.2 s for 20 s (3519397). |
| A payer's wait is its position in the pool (3519397) | Its transfers waited 6 to 8 s, because each later payer overtakes them. | The wait follows from its share of the latest block. Ages of 11 s still occur, probably from the queue that a new leader admits before its first block. |
| The client resends its whole backlog (3519397) | 20 s after the load fell from 24,000/s to 6,000/s, the committees were still overloaded. | It resends only into the spare capacity of the load report. With a fall to 3,500/s, p99 was 1.6 s after 5 s. |
| Turns by payer, and nothing else (0ba8054) | A flood filled every block, so certification took 0.5 to 1 s instead of 0.13 s. | While refusals exceed the served rate, each payer's turns follow the certification time. It then mostly took 0.2 to 0.6 s. |
| That limit, with refusals by the latest block alone | The other payers' p99 stayed at 38 s. In a 10 s sample, all of the slow transfers came from the ordinary hot payer, at 240/s. Once refused, its resends kept it over its share. | Unless the committee is overloaded by many payers, each may queue half a block. The p99 fell to 5.5 s. |

That remaining miss comes from one pause in epoch 4, about 80 s into the flood. The first flood run paused at the same
time. We did not trace the cause.

The flood rule depends on refusal counts from members, which can lie. A false count can slow a hot payer only while the
queue is congested, and never below an eighth of a block.

## After the latency fixes

One run each at d91c4a2, which has the [latency fixes](../experiments/tail-latency.md), with unchanged files on new machines of the same
size. The client's machine also ran another scenario's client. The validators ran until the report existed. Neither run
violated P1-P5, and each missed its latency limit and no other.

**`flooding-payer`: 3.86 s.** The pause did not recur: no term ended by timeout votes during the flood. Of the 425,000 other
payments, 5,033 took over 3 s, and 2,745 of those came from the ordinary hot payer. Without that payer, the p99 is 3.03 s.
3,948 of them were sent in the flood's first 24 s. In that time, each of three successive leaders queued 3,000 to 7,700
payments, and the oldest waited up to 9.4 s, although admission aims at 750 ms. Certification took 0.55 to 1 s instead of
375 ms. Most of the rest came within 7 s of an epoch switch. Members used 52 us per transfer, against 40 us in the previous
run. A likely cause, not tested: a leader estimates a payer's wait from one block's share, and the flood rule then cuts that
share. The previous run's status samples show 3 s without a block and then a much smaller block limit, which suggests a
forced end of a term. Its logs were not kept.

**`hot-payee`: 22.9 s, against 2.2 s in the earlier run.** That earlier run had failed too, because it was stopped while two
validators were catching up. Now the p99 was 2.58 s from 60 to 115 s, and 72,857 of 567,000 payments took over 3 s, nearly all
after the epoch switch at 119 s. All leaders in that time were unthrottled, no term ended by timeout votes, and the hosts were
20 to 43% idle. The quorum slowed steadily, until the block limit fell below the load and leaders refused transfers:

| Median certification time in ms, for 15 s from | 60 s | 75 s | 90 s | 105 s | 120 s | 135 s |
|---|---|---|---|---|---|---|
| Earlier run, other machines | 343 | 367 | 356 | 396 | 254 | 329 |
| d91c4a2 | 223 | 378 | 539 | 678 | 752 | 741 |
| 47301d9, same machines | 374 | 399 | 642 | 776 | 821 | 720 |

Movers fell behind: from 43 to 133 s, 95 snapshot downloads started, and only 20 movers caught up. A wrong guess: that
putting votes before replay (eca81f1) had caused the miss. Commit 47301d9, which has none of the latency fixes, then had a p99 of
22.8 s on the same machines, with 2,133 transfers expired. So 6,300/s is probably at the capacity of members with 0.12 cores
during rotation. The sustained rate without a hot payee was not measured there, so these runs do not give the hot payee's cost.

## Eviction, and block size by flight

Measured once each on a shared 32-core virtual machine. Its speed varied so much that the same light load took 3 to 8% of a core
per validator, so **no row isolates a gain, and no flood run met its limit**. No run violated P1-P5. The flood runs have 2 committees
of 20, 80% of the members at 0.2 cores, 5,000/s of `retail` and 15,000/s from one payer.

| Version | Observation | Change |
|---|---|---|
| Turn limit, no eviction | The flood's burst stayed queued: up to 21,829 payments and 6.6 s. The others' p99 was 3.9 s in its first 5 s. | Evict by age and by queue length. Size the 3 uncertified blocks together, since each could take the whole target time. |
| Flood rule only while refusals exceed all served transfers | The first 5 s had 2.7 s, and that queue stayed under 1.2 s. But the flood got up to 12,000/s, and the other committee, which applies its credits, became overloaded. | Count only the other payers as served, and give the flood half as much certification time. |
| That rule | The root fell to 1 block/s three times. A wrong guess: the faster root views. Old and new builds later dipped together, so it was the host. The ordinary hot payer starved in the client behind the flooding one. | One client queue for each over-share payer |
| Separate client queues | The slow host was overloaded before the flood. Later, certification mostly took under 0.4 s, but the others' median was 5 to 11 s, and the client reported almost nothing for 5 s. Its tracker spent 1 s of CPU time on expiry sweeps in a 10 s profile. | Apply a sweep in batches of 256 |

The only run with batched sweeps, on 7 validators, was also overloaded before its flood, so their gain is not measured. The client's
full scan of a backlog still blocks its tracker: it took 1.3 s of that profile, with 700,000 transfers.

An overload of 2 committees of 16 at 0.15 cores, before batched sweeps, got 18,000/s for 145 s and then 3,000/s. Payments sent from 5 s
after the drop had a p99 of 2.0 s. Mean memory rose from 74 to 173 MiB and disk use from 7 to about 50 MiB, and both stopped rising
about 2 minutes after the step, the lifetime of a replay entry. `overload.toml` took its baseline 40 to 140 s after the step, so it
measured that fill. An overload of 7 minutes would leave that fill out of the baseline. That is looser, so the file keeps its 5 minutes.

Two committees of 100 at 0.06 cores would need half the host, but they stalled even at 200/s.

## Status polling

256 callers polled `GetNetworkStatus` with all validators for 15 s, at 8 validators on the same 4 cores. The slowest payment took 0.53 s, and 1.08 s with 0.15 cores for each validator (measured once each at 40354ad7).

## Results

[format-1-results.md](../experiments/format-1-results.md#slow-committees-and-overload) has later figures. On five 8-core machines (3655754), 95 s each at
7,000, 7,700 and 8,500/s gave a p99 of 7.9, 38.5 and 39.4 s, so the scenarios first used 7,000/s as the failing rate.

These runs are at 7d9afaf, once each, with all 200 validators and the client on one 32-core Zen 5 virtual machine. A model that
wrote none of the code ran them. No run violated P1-P5. The p99 is that of the scenario's limit.

| Run | Transfers/s | Worst committee's p99 | Steal time: mean, peak |
|---|---|---|---|
| Steps of 15 s | 5,000; 6,000; 7,000 | Last window: 1.7 s; **3.5 s**; **34 s** | 3%, 6% |
| `sustained-rate` | 5,220 | **4.87 s**, and one validator was not ready afterwards | 4%, 7% |
| `hot-payee` | 5,400 | **5.01 s** | 4%, 5% |
| `flooding-payer` | 4,285 + 8,571 | **11.98 s** | 11%, 31% |
| `overload` | 18,000, then 3,000 | 2.06 s, then **14.22 s** | 7%, 22% |
| `sustained-rate` | 4,541 | 2.33 s | 9%, 20% |
| `hot-payee` | 4,697 | 2.75 s | 3%, 12% |

**Short steps overestimate the sustained rate.** They suggested a failing rate of 6,000/s, but the control failed at 87% of that.
The last two runs take that 5,220/s as the failing rate; the other two files keep their higher loads. The bottleneck is the emulated
CPU: a member uses about 49 us per transfer, so 2,600/s take all of its 0.12 cores. Movers needed up to 107 s to catch up, and
epochs ran to their deadline, in the passing runs too.

**The flood.** For its first 65 s, no other payer was refused, and their p99 over both committees was 2.03 s. Steal time then rose to
16-25%, the root fell to about 2 blocks a second, and 1,217 of their transfers expired.

**The overload** settled 6,460/s, and 7,416/s in its last minute. That exceeds the sustained rate, which also bounds latency.
Memory grew by a factor of 1.24 in the mean and 1.44 at the maximum, and disk use by 1.46 and 1.79. The baseline includes the fill of
the replay tables, but mean memory was still rising slowly after it: 169, 169, 180 and 189 MiB at intervals of 48 s.

The epoch switched 12 s after the drop, while many members were still catching up. Over 1% of the payments of those 10 s took
10 to 16 s, although certification took 170 ms and the leaders' queues were short. They settled at about the start of the next term.
The cause was not established. One candidate is an entry node that lags in its shard and holds its transfers.

**Before capacities are measured**, every run had 5 s windows with a p99 of 11 to 32 s at only 200/s. Throttled members led, and
certification took 0.2 to 1.2 s, against 40 ms under an unthrottled leader. The block limit fell to 64. Profiles of two such leaders
had 37% of their time in system calls and no dominant function. Commit 4970955, which these runs predate,
[scores capacity an epoch earlier](capacity-measurement.md).
