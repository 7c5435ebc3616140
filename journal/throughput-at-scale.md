# 60,000 transfers/s with 1,000 validators

## Problem

Each part was tuned on two to four committees. These runs put the parts together, to find what fails only at full size.
All are measured, once each, with `retail`, `mixed`, `wan` and a root of 400, on virtual machines of 8 AMD EPYC cores.
[docs/performance.md](../docs/performance.md) has the command and the later runs.

## Runs that failed

| Commit | Shape, accounts, machines | Round, epoch | Rate/s | Worst committee's p99 | Finding |
|---|---|---|---|---|---|
| cfa90da | `deep`, 30 million, 30 | 400 ms, 60 s | 20,000 | 125 s; 13% expired and 3,037 unresolved | `desktop` and `home` leaders were timed out in turn, because the relay tree exceeded their uplinks. |
| fa4f0b4 | `deep`, 30 million, 40 | 300 ms, 50 s | 60,000 | 41 s; 2% expired | The step from idle found slow leaders, and its backlog took 50 s to drain. The best windows had 3.4 s. CPU was 30.6 µs per transfer per member. |
| fa4f0b4 | `wide`, 30 million, 40 | 400 ms, 30 s | 60,000 | 16.6 s | Single committees lagged, with only one timeout. The machines were 60% idle. |
| 35c6cb2 | `wide`, 30 million, 35 | 350 ms, 30 s | 40,000 | 10.7 s | The load started in epoch 3, and `home` members still led committees whose median member was slow. |

The fixes are in [block-dissemination.md](block-dissemination.md), [shard-latency.md](shard-latency.md),
[tail-latency.md](tail-latency.md) and, for the unresolved transfers, [entry-nodes.md](entry-nodes.md).
`deep` has not run at 60,000/s since them.

## What remains

- **The margin.** With no queue at all, the median is 2.0-2.2 s and the p99 2.8-3.0 s. Any further delay crosses the limit,
  which is why `wide` has the same p99 at 16,000 and 20,000/s. [Early credits](early-credits.md) remove a step, but are off.
- **Single committees.** At 60,000/s, 32 committees had a p99 of 3.1-3.3 s, and eight had 3.9-5.8 s. The kill ended eight terms.
- **Losing 10% of `deep` at peak** is untested. `home` members stop voting above about 5,000/s per committee, so a quorum
  needs 55 of the 60 faster members.
- **Fixed cost.** At 250 ms rounds and 20,000/s, 50 validators of `deep` nearly saturate the slower 8-core machines. Neither shape
  has been tried on a single machine of 32 cores.
