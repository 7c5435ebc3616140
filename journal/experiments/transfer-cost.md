# CPU per transfer outside the ledger

## Problem

1,000 validators on 32 cores leave about 13 µs per transfer per member at 15,000/s. A member with 0.15 cores has 25 µs
at 6,000/s. The cost was 22-31 µs with AVX-512, and 43 µs without. **Neither budget is met.**

All figures are measured on a shared 32-core AMD EPYC (Zen 5) virtual machine with other work on it. Its host stole up to
40% of the CPU time, and an unbatched signature check took 63-81 µs. Compare figures only within one row or one run.
Cluster comparisons ran both builds in one cluster, on alternate validators, and attributed `perf` samples by process.

## Profiles

Shares of all validator CPU under `retail`, for 30 s of one run each. The later two include the
[ledger's changes](../decisions/ledger-state.md).

| | Before | With pooled buffers and leaf hashes | `mixed`, `wan` |
|---|---|---|---|
| Committees; accounts and transfers/s of each | 3 x 40; 750,000; 1,500 | 3 x 30; 750,000; 1,500 | 2 x 30; 3 million; 6,000 |
| CPU per transfer per member, µs | 44.5 | 34.6 | 27.6 |
| Execution, and a mover's replay | 33% and 6% | 34% and 4% | 34% and 11% |
| Payer signatures | 8% | 9% | 10% |
| Garbage collection: mark and sweep | 20% | 7% | 6% |
| Fragments: verification, decoding, payload hash | 3% | 3% | 3% |
| Block log, fsync and vote | 3% | 6% | 2% |

Signatures are no longer the largest cost. Cache and TLB misses in execution are. In the last run, execution took 13 µs per
transfer, and a member with 0.5 cores used at least 0.13. Of 18 members with 0.15 cores, none verified more than 60% of
the signatures. That run had a backlog for 80 of its 100 s.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| Pooled signature buffers; 64 decoded transfers per allocation; one reassembly buffer | Bytes allocated by `edbatch` and its caller for 512 signatures | 492,800 | About 0 |
| | Fragment handling / all allocation, µs per transfer, median of 12 validators | 1.54 / 5.7 | 1.29 / 4.9 |
| Library batches of 2,048 instead of 512 | µs per signature, two medians of 15 | 19.8, 20.9 | 15.6, 18.3 |
| Recent outcomes keep only their leaf hashes | Bytes retained per transfer, computed | 152 | 32 |
| Two messages at a time with the SHA extensions, without AVX-512 | ns for 74 B | 150, 149, 150 | 62, 60, 55 |
| | ns for 480 B | 387, 386, 398 | 214, 212, 208 |
| Admission prefetches 64 transfers' records | `BenchmarkCheckAdmission`, µs | 6.1, 6.4, 6.4 | 5.1, 4.7, 4.3 |
| Concurrent groupings in the report of `bench` | Seconds for 54 million transfers, one run | 31 | 15 |
| Concurrent insertion into the account index | Seconds for 7.5 million accounts | 48, 44, 47 | 36, 37, 36 |

The first change's effect on total CPU was within the noise. Fragments also alias their message now, which was not timed.

## What failed

| Option | Result |
|---|---|
| `MADV_COLLAPSE` on dense memory every 5 s | Execution fell from 10.9 to 9.5 µs, but the calls cost 3.2 µs, and the median process kept only 30 MB in huge pages. The likely cause is that Go's scavenger splits them. |
| `MADV_HUGEPAGE` on the heap | A dependent miss takes 185 instead of 310 ns. Execution gained 8% in a cluster, and 15% in a benchmark with 3 million accounts. Not kept: a mover's heap must shrink after each move for 1,000 validators to fit, and a fault can wait for compaction. |
| Profile-guided optimization | Execution 78 against 77 ms/s; a cold build takes 3 more CPU minutes. |
| `PREFETCHT0` instead of loads in the trie | 3% of execution, too little for more assembly. |
| `math/big` instead of Montgomery scalars in `edbatch` | 2.3 µs per signature with either. |
| The client handles queued responses before new submissions | No gain. We had guessed that submissions starve responses, but the tracker's goroutine was simply saturated. |

In the second profile, the kernel's first write to fresh pages took 11%. This virtual machine returns pages that were free
for 2 s to its host, and their next use costs up to 15 µs per 4 kB. File writes and heap regrowth both pay that.

## Saturation

One committee with 100,000 accounts on 14 cores, 20 s of load, one run each, with 8-20% steal. `GODEBUG=cpu.avx512f=off`
selected the library path.

| Path | Members, root seats | Offered/s | Result | CPU per transfer per member | Of an unbatched check |
|---|---|---|---|---|---|
| AVX-512 | 100, 100 | 5,000 | All settled, p99 11.5 s; 223 B received, 1,585 B sent | 34.9 µs | 0.52 |
| Library | 36, 16 | 6,000 | All settled, p99 1.6 s | 49.8 µs | 0.73 |
| Library, a slightly older build | 36, 16 | 6,000 | 51% expired while most cores were idle; cause not found | | |
| Library | 100, 100 | 2,800 | 19% expired | | |

At 8,000/s with AVX-512 and 4,500/s without, 100 members left transfers unresolved. The library path still misses 0.65.

## The load generator

Against 20 or 40 committees of one member, with `GOMAXPROCS=8`, `bench` used 30-38 µs per transfer. Signing took 44% and the
tracker 22%. It held 90,000/s for 15 s at about 10% steal. It fell behind at that rate with 38% steal, and at 160,000/s.
The tracker is a single goroutine, and with a million transfers in flight, scans take 40% of its time. Peak memory was
8.0 GB with 30 million accounts, 6.3 million transfers and a million in flight.
