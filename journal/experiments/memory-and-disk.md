# Memory and disk of a validator

## Problem

`deep` on one machine leaves each of 1,000 validators 125 MB of memory, 75 MB of disk and 32 ms of CPU per second. With 750,000
accounts and 1,500 transfers/s per committee, a validator took 200 MiB and 80 MB of disk, and wrote 1.5 MB/s. In a run of 1,000,
the garbage collector took 30% of the CPU.

Figures are measured on a 32-core AMD EPYC virtual machine that other clusters were loading, with 500 ms rounds and 30 s epochs.
Each cluster figure is the mean over the validators and the last minute of **one** run of 150-220 s.

## Changes

| Change | Gain by itself |
|---|---|
| Account keys of 160 bits, and one allocation for each run | Accounts: 37.2 to 27.1 MB of heap, 30.3 to 21.3 MB of snapshot |
| The same, and the executor recycles its buffers | A block of 750 transfers: 2.50 to 1.41 MB, 3,980 to 2,469 allocations. **CPU rose by 4-12%**; see below. |
| Prefetching in lookups and merges | 19-24% less CPU than the row above, and 11-16% less than at the start |
| Three checkpoints, one cohort writes each, one snapshot is kept | Not measured alone. Writers are 33% of a committee of 100 instead of 60-100%. |
| A loaded replica retains 3 final states instead of 12 | Not measured alone; extrapolated from a block's allocation, 9 MB |
| Chunks and block records are decoded in place | Not measured alone; those copies were 15-18% of all allocation |
| The heap's headroom follows the machine's available memory | See the last two rows below |

| Cluster | Build | Live heap, MiB | Anonymous MiB | Disk MB, mean / peak | Writes, MB/s | GC share of CPU |
|---|---|---|---|---|---|---|
| 2 x 12, idle | before | | 59 | 62 / 66 | 1.19 | |
| | after | | 47 | 26 / 33 | 0.50 | |
| 2 x 16, 1,500/s each | before | 100 | 207 | 82 / 90 | 1.57 | 12% |
| 5 x 12, 1,500/s each | after, ample memory | 62 | 143 | 60 / 69 | 1.22 | 2% |
| The same; it fell behind on its 5 cores | after, forced to the least headroom | | 102 | | | 22% |

The loaded rows differ in shape. A committee of 12 has 1.5 times the share of writers of one of 100, and a shard of 2 has five
times the slots of a shard of 10, each with a fixed cost per block. The idle median resident size fell from 80 to 70 MiB.

The targets of 95 MiB and 8% for the collector were not met together: a validator still allocates 6 MB/s, a third of it runs.

## Disk

The old rule let a member skip a snapshot only under load, and only if its capacity was below that of the strongest fifth.
Idle or equal machines therefore all wrote every checkpoint, and kept two.

A seat spans five checkpoints, the downloaded one included. These figures are extrapolated for `deep` at 1,500/s per committee:

| Snapshots written per seat | Writes, MB/s | Peak disk, GB | Longest replay |
|---|---|---|---|
| Two (before, with 40-byte records) | 1,550 | 90 | 2.5 epochs |
| One (chosen) | 900 | 65 | 3 epochs |
| None, except at the strongest tenth | 680 | 70 | 5 epochs |

The target of 200 MB/s is out of reach: S1 requires the blocks (300 MB/s with the movers' copies) and the downloads (260 MB/s)
to be durable. Only longer epochs or less load lower that. A restart now replays about half an epoch more on average, so a shard
with over 131,072 transfers per epoch keeps the old schedule. The restart was not timed again.

With one honest source that holds only the oldest checkpoint among 100 members, a simulated sync of a small state takes 16 s if
the others refuse, and 218 s if they are silent.

A `mixed` 2 x 100 cluster at 3,000/s on 12 shared cores fell behind from its first seconds, before any handover, and settled half
of the load. Its median download took 32 s, and 88 movers were late. That run cannot tell whether a third of a committee are enough sources.

## Does disk use level off?

2 x 12 validators with 100,000 accounts per committee ran at 1,000/s for 25 minutes and 46 reshuffles. Each minute's mean covers 50 samples.

| Minute | Blocks | Snapshots | Root chain | Total MB |
|---|---|---|---|---|
| 1 | 2.5 | 3.5 | 0.1 | 6.2 |
| 2 | 6.1 | 5.2 | 0.4 | 11.7 |
| 3 | 6.8 | 7.9 | 0.4 | 15.1 |
| 4-7 | 5.8 | 7.9 | 0.4 | 14.2 |
| 12-15 | 5.9 | 7.6 | 0.4 | 14.0 |
| 22-25 | 5.9 | 7.3 | 0.4 | 13.7 |

It levels off. 6.5% of the transfers expired, all in minutes 16-22; other clusters overloaded the machine then.
Within an epoch, disk use swings by 20% or more, which fits the aliasing that [handover-cost.md](handover-cost.md) suspected in the soak.

The plateau comes three minutes after a rise in load: the replay table fills for about 125 s, and the snapshots on disk are up to
two epochs older. `overload.toml` compares seconds 40-140 of its overload with the end, so its growth of 1.32 most likely is that
warm-up. It was not run again.

## Wrong guesses and rejected options

- **One allocation for each run was slower at first.** The roots of old runs moved out of the partition's list, and each cost a cache
  miss. A filter for each run saved searches but added misses too. Mispredicted loop bounds had kept those loads from overlapping,
  so addresses are now collected first and loaded in a loop of their own. CPU seconds in `Build` for 712 blocks of
  `BenchmarkBuildBlock/small`, with the three builds sharing one core: 4.88, 5.56, 4.83 at the start; 5.37, 5.78, 5.41; then 4.35, 4.67, 4.12.
- **An audit does not pin a state at every member**, only at the client's few active ones. A change for that was dropped.
- **Dropping a snapshot's pages from the page cache** after each fsync was meant to avoid page faults in the host. Writing 418 MB took
  1.56, 1.40, 1.70 ms of CPU per MB without it and 1.57, 1.86, 1.61 with it. It was not tried in a cluster.
- **Hard links to the genesis state** would save 21 GB of writes at the start. Damage to one file would then hit a whole committee.
- **Runs outside the Go heap** need reference counts in every holder of a state. Not built.

## Account keys of 160 bits

Taking over any of 2^32 accounts needs 2^128 hashes, the security level of Ed25519. A collision between two addresses of one owner
needs 2^80. The executor used to identify accounts by address, so such a pair could have spent one balance twice in a block. It now
hashes first and identifies them by key, and the pair merely shares a balance. No test can construct that case.

## Basis of the hardware estimates

A validator needs about 120 MiB, plus 80 bytes for each account of its shard and 150 for each outcome of the last 3 minutes, and twice that during a move.
On disk, a shard of 750,000 accounts needs 5 GB, and the hashes of past root blocks up to 2.2 GB (estimates).

Measured once per validator, with 40 shards of 750,000 accounts:

| Load | Disk writes | Traffic |
|---|---|---|
| Idle: `cluster up --validators 40 --committees 40 --production-defaults --round 500ms`, within an epoch | 44 kB/s, or 3.8 GB a day | 33 kB/s sent |
| 1,500 transfers/s per committee, with 30 s epochs (`wide`) | 1.2 MB/s median; up to 2.6 MB/s | 0.9 MB/s received by the median; 3.5 MB/s sent by the busiest |

Snapshots at epoch switches add up to 1.3 GB a day to the idle figure (computed). Rounds of 250 ms nearly double the rest.
