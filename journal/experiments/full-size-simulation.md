# Simulating 4,000 validators, and the limit at 400 committees

## Problem

Real runs stop at 1,000 processes, and the target is 4,000 with a root of 600. Root traffic and latency at that size
must come from the product's own code, quickly enough to repeat after a change to the root.
[format-1-results.md](format-1-results.md#simulated-full-size-networks) has the figures.

## Making it fit

Measured, one run each. The first three rows ran on a shared 32-core machine.

| Step | Validators | Simulated time | Resident memory | CPU time |
|---|---|---|---|---|
| 128 event queues that run in parallel for 10 ms, the shortest link delay | 1,000 | 46 s | 9.3 GB | 334 s |
| Each root block is applied once, and the state is shared | 1,000 | 37 s | 4.4 GB | 267 s |
| The same | 4,000 | 22 s | 25 GB, at the memory limit | 737 s |
| Equal disk writes and decoded headers are stored once | 4,000 | 38 s | 11 GB | 1,203 s |

The beacon's key generation uses real BLS, and took about 40% of the CPU time at 1,000 validators.

## What it found

All figures are simulated, on commit f3520c6 unless another is named.

- **Latency does not depend on size.** The p99 to `settled` is 1.95 to 1.98 s for all three shapes at 250 ms rounds. It is
  2.63 s for 10 x 100 at 500 ms rounds.
- **Fixed root relays concentrate the upload.** When every root member served followers, the busiest sent 1.1 MB/s at
  40 x 100. With commit 9b3d0a1 the relays serve them, and the busiest sends 12.3 MB/s, which only a rack server can.
- **Limited bandwidth costs little once capacities are measured.** With `--hardware mixed --epoch 20s --duration 60s`,
  10 x 100 had a p99 of 2.02 s over three reshuffles (commit df621e8). An earlier build that started the load in epoch 2
  had 4.4 s, and 11 s at 500 ms rounds. We first blamed key generation alone, but slow machines were also still leading.
  Its 14 blocks of about 40 kB took 0.4 to 1.2 s to become
  final under a leader with 50 Mbit/s, and 1.0 to 4.6 s under one with 10 Mbit/s, against 0.3 s for other blocks.

## Against a real run

All rows have `wan` delays, and all but the simulation of 40 x 25 have `mixed` hardware. Simulations are at 7d9afaf, with 250 ms rounds.
The real runs are on several 8-core machines.

| Shape | Kind | Transfers/s | p99 to `committed` | p50 to `settled` | p99 to `settled` |
|---|---|---|---|---|---|
| 10 x 100 (`deep`) | Simulated | 200 | 1.24 s | 1.59 s | 2.07 s |
| | Measured (9780e50) | 12,000 | 1.59 s | 2.02 s | 2.77 s |
| | Measured, with 30 million accounts and hosts 80% busy | 60,000 | 2.69 s | 2.50 s | 4.12 s |
| 40 x 25 (`wide`) | Simulated | 200 | 1.21 s | 1.54 s | 1.94 s |
| | Measured | 60,000 | 1.64 s | 1.91 s | 2.84 s |

At 1,200 to 1,500 transfers/s per committee, the simulation is optimistic by about 0.4 s at the median and 0.7 to 0.9 s at p99.
At 6,000/s per committee, the gap is 2 s. It omits block execution and the size of loaded blocks; those were not separated from the
contention of the hosts. Adding the smaller gap to the simulated 2.01 s at 40 x 100 extrapolates to 2.7 to 2.9 s at 60,000/s.

40 x 100 was not simulated with `--hardware mixed`. For 10 x 100, that took 14 minutes of CPU time.

## 400 committees

A shard header has a position for each destination and a cursor for each source, and each root block has a header of
each of the `M` shards. A header takes about `260 + 2 * M * w` bytes, where `w` is the size of a position. It is 1 in a
short simulation, and 4 once a stream has carried two million credits. The formula gives 371 kB/s for 160 committees,
and a run with 640 validators received 370 kB/s. The rest is extrapolated, for 250 ms rounds and `w` = 4:

| | 40 committees | 400 committees |
|---|---|---|
| Headers in a root block | 23 kB | 1.4 MB |
| Download of every validator | 0.7 Mbit/s | 44 Mbit/s |
| Mean upload of 600 root members | 5 Mbit/s | 3 Gbit/s |
| Certificate checks of a root member, at 0.23 ms each | 0.04 cores | 0.37 cores |
| Root state at genesis | 0.95 MB (measured) | 9.5 MB, above the 8 MiB limit of a checkpoint message |

**The first limit is the root block, which grows with the square of the committee count and goes to every validator.**
A desktop root member's 50 Mbit/s are used up at about 100 committees, even if the upload is spread evenly.

Headers would have to commit to the two vectors by hash, and credits would carry proofs of their entries. That leaves
104 kB a block, which followers must also relay among themselves. Certificate checks are the next limit: they exceed a
home machine's 0.15 cores at about 160 committees.
