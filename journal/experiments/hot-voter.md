# The CPU time of a hot committee

## Problem

The hottest payer's committee sustained about 8,000/s on the hosts of the large runs, where a voter pays 43 µs for each transfer. The targets were a third less, 12,000/s within 3 s, and
4,400/s at a `home` member. **All three are missed.** A leader's work on its blocks fell by 9-17%, and a voter's total by 3-6%. With CPU limits like those hosts', the committee settled 9,900-12,500/s instead of 10,100-10,500.

## Method

One committee of 25 real processes with `mixed`, `wan`, 750,000 accounts, a root of 10 and AVX-512 off. One payer sent 8,000/s beside 4,000/s of uniform load, for 50 s. `perf` sampled all processes for 20 s.
The old build is 315c0365 without the changes below. The builds alternated, with seeds 1-3. All figures are measured unless labelled, in µs for each transfer.

The machine was 8 cores of a busy AMD EPYC (Zen 5) virtual machine, on which the same hashing took 0.34-0.60 µs in different runs. All payees are in the one shard, so the runs have no credit messages,
no movers and small root blocks. A second committee did not fit on these cores.

## Where a voter's time goes

The figures are means of three runs, for the `desktop` members that neither led nor had a root seat. The floors are computed from the unit costs in [cpu-in-wide.md](cpu-in-wide.md) and [member-cost.md](member-cost.md#roofline), with warm caches.

| Work | Old | New | Floor | Basis of the floor |
|---|---|---|---|---|
| Payer signatures | 4.3 | 4.0 | 1.3 | 27 point additions and two hints: 30 products of 8 field elements |
| Sockets, TLS, scheduler and timers | 3.7 | 3.0 | 0.4 | 260 messages a second at 5 µs, and 6 MB |
| Execution | 3.1 | 3.2 | 1.3 | Hashing 0.5, merging 0.5, three lookups 0.3 |
| Serving clients; the share differs between runs | 1.4 | 1.7 | 0.4 | A twelfth of the transfers at 5 µs |
| Root blocks, BLS and other | 1.3 | 1.2 | 0.5 | 4 checks and 7 signatures a second |
| Block log, archive and snapshots | 1.2 | 1.1 | 0.6 | 600 bytes at 1 ns |
| Fragments, decoding and the payload check | 1.1 | 1.0 | 0.6 | Two hashes and three copies |
| Page faults and garbage collection | 0.6 | 0.5 | 0 | |
| Total, by run | 17.5, 17.2, 14.9 | 16.5, 16.3, 14.5 | 5.1 | |

No piece of work that a voter could omit has over 2% of its time. Serving lagging members takes 0.1-0.2 µs, besides its bytes.

## The limit is a `desktop` leader

To match the hosts' speed, these runs divided each CPU limit by 2.2. In a first one, a `desktop` leader used 87% of its limit at 11,300/s, and the `desktop` voters used 63-71%.
Two thirds of the candidates are `desktop` machines, and a working leader stays for its epoch.

| 12,000/s offered, limits divided by 2.2 | Old | New |
|---|---|---|
| Settled per second, from 10 to 50 s | 10,180, 10,075, 10,473 | **9,943**, 11,387, 12,527 |
| p99, s | 12.8, 13.8, 12.8 | **16.1**, 5.2, 6.7 |
| The machine's speed: µs for the same hashing | 0.34, 0.38, 0.49 | 0.44, 0.42, 0.53 |

With the profile's own limits, both builds settled 12,000/s on this machine. The p99 was 2.7, 6.1 and 3.2 s before, and 2.8, 6.5 and 2.0 s after.

## Changes

Rows without a benchmark's name are parts of the profiles above, so their builds differ by all changes.

| Change | Measure | Old | New |
|---|---|---|---|
| A `Forward` carries [hints](cpu-in-wide.md#payer-signatures), under version 5 | The leader's decoding of points at 4,400/s | 2.5, 2.3, 2.3 | 0.7, 0.7, 0.6 |
| | Its cost at an entry node, two runs at 12,000/s | 0 | 0.02, 0.03 |
| The signature cache has sets of 8 and twice the entries, 1 MB in all | The leader's hints for its proposals at 4,400/s | 0.39, 0.39, 0.44 | 0.18, 0.22, 0.14 |
| Both, with the prefetch | All of a leader's work on blocks at 4,400/s | 17.0, 15.6, 16.1 | 14.2, 14.6, 13.4 |
| A connection's first write takes 32 kB instead of 16, and so a whole fragment | A voter's sockets and scheduler at 12,000/s | 3.8, 3.7, 3.6 | 3.1, 3.0, 2.9 |
| The point addition prefetches the next step's points | `BenchmarkVerify`, 2,000 signatures with hints; CPU seconds on a shared core | 4.46, 4.95, 4.77 | 3.85, 4.14, 4.17 |
| | 512 signatures | 3.71, 3.86, 3.77 | 3.69, 3.76, 3.68 |
| | 2,000 with AVX-512 | 5.93, 5.96, 6.07 | 5.25, 5.47, 5.50 |
| Interpolation skips the four zero bits of a replay key, which had sent its lookups to a binary search | `BenchmarkMember/hot-payer`, edited to 1,500 transfers and 375 credits for each block | 3.68, 3.77, 3.89 | 3.65, 3.70, 3.80 |
| A decoded list grows eightfold, and a one-byte integer skips the loop | The same | 3.65, 3.70, 3.80 | 3.55, 3.58, 3.76 |

- A hint of a `Forward` serves only if the leader takes both of its transfers. The leader checks each coordinate and caches only what it has checked, so a faulty member's false hints cost
  the leader the old square roots, and reach no voter. The hints add 16 bytes to each forwarded transfer, which the route's window does not count.
- An earlier trial of the prefetch [had shown no gain](cpu-in-wide.md#wrong-guesses). Here the binaries shared one core, which resolves differences of 2%.
- Voters now compute the sum of each signature's coordinates too, for 0.06 µs.
- The simulator's cost table is unchanged. It sends no hints, and its 6 µs for a signature and 8 for a debit were already above these measurements.

## What stands in the way

- **A third less.** Signatures and execution are 45% of a voter's time, and their flat profiles have no item left that is worth over 2%. The other rows would have to fall by 55%.
- **12,000/s.** A `desktop` leader needs about a third more than a voter. With 40 shards it also sends and receives a credit message for each shard and block, which these runs lack. A new leader's first block came
  after up to 1.9 s. A `desktop` relay uploaded 28 of its 50 Mbit/s. A committee of 16, whose relays have larger fragments, settled about 10,000/s at 60% of its CPU limits; its uplinks are the likely cause.
- **`home` at 4,400/s.** The cheapest such member took 19.6, 18.8 and 20.6 µs before, and 19.5, 18.4 and 16.2 after; a root seat adds 4. At the hosts' speed, that is 0.16-0.19 cores (computed), and it has 0.15.

## Not kept or not built

| Option | Gain | Why not |
|---|---|---|
| The archive waits for 4 MB of blocks instead of 0.5; the new build had this | A holder took 0.56, 0.52 and 0.44 µs instead of 0.64, 0.58 and 0.69 at 4,400/s, and no less at 12,000/s | Reverted: the gain is 0.5% at best, and the next holders would fetch larger segments at each reshuffle |
| Batches of 3,000 signatures instead of two of 1,500 | None, measured | |
| No copy of the running sum to its bucket | At most 4% of a verification, measured by omitting every copy | A third to two thirds of the steps need it |
| Coefficients with 13 of 32 digits set, instead of 16 of 16 | 1% of a voter, computed | It needs a new argument for soundness |
| Coefficients of 64 bits | 4%, computed | It raises the chance of accepting a forgery |
| Karatsuba products, or chained high halves, in the AVX2 kernel | 2%, computed | See [the earlier attempt](cpu-in-wide.md#not-built) |
| Own hash tables for a block's accounts and replay keys | 1.5%, estimated | A hand-written table in the check for duplicates |
| One encoding of a block for its size, the log, the proposal and the archive | 2% of a leader and 1% of a voter, from the profile | A stale encoding could outlive an edit of the block |
| A leader whose own CPU is saturated hands over early | Up to a third more, once a `rack` machine leads; computed | A rule of the root, and each draw can be a faulty leader |
