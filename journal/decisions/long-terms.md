# A working shard leader stays

## Problem

A shard drew a new leader every 20 s, or every 10 s with 30 s epochs. Each draw can be dead, slow or cheating, and restarts the leader's controller. A fifth of cheaters are 20-36% of the leaders.

## Rule (version 5)

- From epoch 2 on, a term lasts 15 `TermDuration`s, which is 5 minutes by default, or until the epoch ends.
- The first two epochs keep short terms. A capacity needs the probes of two leaders, and the first leaders are drawn without any.
- The root withdraws a published successor as soon as it is absent. Before, it checked only at a handover, which is now minutes away.

An epoch of 30 minutes has six terms, and only four leaders' probes count in an epoch, so production capacities lose no evidence. With 30 s epochs, their median has 8 leaders instead of 24.
A long term [counts once for each `TermDuration`](../bugs/bug-long-term-counts-once.md) in the evidence. A cheater that serves just inside the limits keeps one term 15 times as long, but so does an honest leader: its share of the time does not grow.
The slower of two honest leaders also stays longer, which [costs a saturated committee](../experiments/hot-voter.md).

## Gain, alone

Simulated: 4 x 25, `mixed`, a fifth with every fault of a shard leader and false capacities, 115 s from epoch 2 on. The builds are bab8683b and d57f9898, with three seeds.

| Epoch | Terms | Worst committee's p99, s | Attackers' failed terms, with the warm-up | Capacity correlation |
|---|---|---|---|---|
| 40 s | Short | 3.35, 2.30, 2.32 | 12, 7, 8 | 0.989, 0.999, 0.999 |
| | Long | 3.66, 2.04, 1.76 | 8, 4, 7 | 0.985, 0.971, 0.969 |
| 120 s | Short | 2.64, 2.90, 3.43 | 5, 9, 8 | 0.987, 0.998, 0.972 |
| | Long | 2.24, 1.14, 1.46 | 5, 4, 2 | 0.992, 1.000, 0.974 |

Epochs of 30 minutes were not run, because their warm-up takes an hour.

## The epoch switch

All 40 handovers, about 220 snapshot downloads and the root's reshuffle begin within 3 s. On 24 hosts that were 65-90% busy, the p99 of all payments then reached 4.3-4.8 s at 30f427c1 (measured, three switches).
A [trial build](../experiments/epoch-switch-dd1da238.patch) changed its rule with each epoch, in one load of 390 s at 60,000/s on 28 other hosts, which were 14-54% idle (measured):

| Rule | Highest p99 of a second, in the 12 s after each switch, s |
|---|---|
| Unchanged | 3.1, 2.6, 2.2, 3.2 |
| A leader that keeps its seat also leads the next epoch | 1.9, 3.2, 1.8 |
| Movers download from 5 to 18 s into the epoch, not in its first 7.5 s | 1.8, 2.4, 1.7 |
| Both | 3.7, 1.7, 1.9 |

The whole load had a p50 of 1.35 s and a worst committee's p99 of 2.33 s, and nothing expired. So most of the first result was the hosts' saturation.
Neither rule is in the product. The samples overlap, and both matter only with epochs of under a minute. The first would also leave a capacity with the probes of three or four leaders.
