# 60,000 transfers/s with 1,000 validators

## Problem

Each part was tuned on two to four committees. These runs put the parts together, to find what fails only at full size.
All are measured, once each, with `retail`, `mixed`, `wan` and a root of 400, on virtual machines of 8 AMD EPYC cores.
[format-1-results.md](format-1-results.md#throughput-and-latency) has the command and the later runs.

## Runs that failed

| Commit | Shape, accounts, machines | Round, epoch | Rate/s | Worst committee's p99 | Finding |
|---|---|---|---|---|---|
| cfa90da | `deep`, 30 million, 30 | 400 ms, 60 s | 20,000 | 125 s; 13% expired and 3,037 unresolved | `desktop` and `home` leaders were timed out in turn, because the relay tree exceeded their uplinks. |
| fa4f0b4 | `deep`, 30 million, 40 | 300 ms, 50 s | 60,000 | 41 s; 2% expired | The step from idle found slow leaders, and its backlog took 50 s to drain. The best windows had 3.4 s. CPU was 30.6 µs per transfer per member. |
| fa4f0b4 | `wide`, 30 million, 40 | 400 ms, 30 s | 60,000 | 16.6 s | Single committees lagged, with only one timeout. The machines were 60% idle. |
| 35c6cb2 | `wide`, 30 million, 35 | 350 ms, 30 s | 40,000 | 10.7 s | The load started in epoch 3, and `home` members still led committees whose median member was slow. |

The fixes are in [block-dissemination.md](../decisions/block-dissemination.md), [shard-latency.md](../decisions/shard-latency.md),
[tail-latency.md](tail-latency.md) and, for the unresolved transfers, [entry-nodes.md](../decisions/entry-nodes.md).

## Before the faster root views

| Commit | Shape, machines | Round | Rate/s | Commit p99 | Settle p50 | Worst committee's p99 |
|---|---|---|---|---|---|---|
| f97785b | `wide`, 35 | 350 ms | 16,000 | 1.74 s | 2.11 s | 2.98 s |
| 35c6cb2 | `wide`, 35 | 350 ms | 20,000 | 1.62 s | 2.19 s | 2.98 s |
| f97785b | `wide`, 35; 10% killed after 236 of 300 s | 350 ms | 60,000 | 1.96 s | 2.14 s | 5.79 s; back within 3 s after 12 s |
| 9780e50 | `deep`, 24 | 250 ms | 12,000 | 1.59 s | 2.02 s | 2.82 s |
| f298fe9 | `deep`, 24 | 250 ms | 15,000 | 1.93 s | 2.10 s | 3.16 s |

The median hardly depended on the rate, so the margin had to come from the root: [root-views.md](../decisions/root-views.md).

## After them

[format-1-results.md](format-1-results.md#throughput-and-latency) has the runs at 7d9afaf. `wide` now holds 60,000/s on 24 machines instead of 35.

- **The margin is 27 ms.** A shorter run at 48,000/s on the same network missed, in one payer committee: that of the hot payer. Its p99
  was 3.06 s around switches and 2.54 s between them.
- **A kill.** Members voted against the four dead shard leaders 3 to 4 s after it. The backlog took another 10 s to drain.
- **`deep`** had 28 validators on each machine, and the machines were 80% busy at 60,000/s and 87% at 90,000/s. Its load began in epoch 2
  or 3, before committees were balanced, and its windows improved from 5.3 to 3.0 s. Two committees of 25 at the same rate each, on
  half-idle machines, had 2.2 s. The client derived accounts for the next runs at low priority meanwhile.
- **Scaling.** Five committees settle 0.5 s sooner than forty at the same load each. Their root has 50 members instead of 400, and
  an eighth of the headers. `wide` was not tried above 60,000/s, nor five committees above 15,000/s.

## One machine

`deep` on 32 Zen 5 cores with 125 GB, `mixed`, no added delay and 500 ms rounds. Other builds shared the machine in both runs.

| Build | Epoch | Ready after | Result at 8,000/s |
|---|---|---|---|
| 64c9111 | 30 s | 120 s | Stopped after 45 s with 92% in flight. Garbage collection took about 30% of the CPU, and the disk 1.5 GB/s. |
| With [less memory and disk use](memory-and-disk.md) | 45 s | 44 s | 1,300/s settled. Handovers wrote 500-700 MB/s even without load, and the root made 0.7 blocks/s. |

Later runs on the otherwise idle machine, with a validity of 15 s, are in [format-1-results.md](format-1-results.md#measured-on-one-machine).

Downloads were spread over at most 20 s, whatever the epoch. The bound is now a minute, which was not timed alone. Polling fewer new
peers during a root stall was tried against the handshakes in the profile, and dropped: finding one honest peer took too long.
