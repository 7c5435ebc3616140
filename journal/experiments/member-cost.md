# A member's cost for each transfer

## Problem

With a tenth of the machines down, `home` members are in every quorum, so their CPU sets the rate. The target was half of eb550a5's cost. **It is missed: a member's
cost fell by 3-23%.** Execution halved with 4 shards, and a block's processing fell by a fifth with 40. Signatures and the fixed work of each block and round remain.

All figures are measured on a busy AMD EPYC (Zen 5) virtual machine, where one binary's time varies by 30% between runs. Compare only within a row.

## Real members

28 unthrottled validators in 4 committees of 750,000 accounts, a root of 4, and 8,000/s, on 3 cores. `perf` sampled each workload for 10 s, before the replay table had filled.
The figures are µs per transfer, for the 10 processes that led least and had no root seat, without their work as entry nodes (4-7 µs). The builds alternated, three times.
The newer one, about 7be5cced, also has the other changes of format 4.

| Instructions, workload | Build | Member | Of which payer signatures | Of which execution |
|---|---|---|---|---|
| AVX2, `uniform` | eb550a5 | 34.4, 32.6, 31.5 | 9.0, 8.7, 7.7 | 9.4, 8.7, 8.1 |
| | New | 28.5, 27.1, 29.1 | 7.6, 7.4, 7.7 | 4.7, 4.3, 4.9 |
| AVX2, `retail` | eb550a5 | 28.8, 32.8, 29.1 | 7.9, 8.8, 8.0 | 7.8, 9.1, 7.9 |
| | New | 27.9, 25.4, 26.2 | 7.3, 7.0, 7.0 | 4.8, 4.3, 4.6 |
| AVX-512, `uniform` | eb550a5 | 24.9, 25.6, 26.9 | 3.0, 3.2, 3.2 | 8.4, 8.7, 9.2 |
| | New | 20.9, 22.4, 22.6 | 2.6, 2.7, 2.7 | 4.3, 4.5, 4.8 |
| AVX-512, `retail` | eb550a5 | 27.1, 23.3, 23.7 | 3.1, 2.9, 2.9 | 9.0, 7.9, 8.3 |
| | New | 21.8, 21.5, 20.3 | 2.6, 2.7, 2.5 | 4.5, 4.6, 4.0 |

The other 14-16 µs are about 0.03 cores at this rate, and mostly do not grow with it. In one profile, system calls took 4.3 µs (0.9 of them fsync), the scheduler and its monitor 2.2,
root blocks 1.5, fragments with decoding and the payload check 1.9, page faults 1.2, and the vote's signature 0.7. Even free execution would not halve the total.

## Forty shards

`BenchmarkMember` decodes, checks, validates and executes blocks with cold caches: 750,000 accounts, staged credits from 39 shards, 6 blocks a second and a full
replay table. It has no signatures and no I/O. The two binaries of a row shared one core, three times.

| 250 transfers per block, µs each | Before 6672a907 | After |
|---|---|---|
| `uniform`, AVX2 | 9.5, 10.6, 11.0 | 7.8, 8.6, 8.9 |
| `retail`, AVX2 | 9.5, 8.1, 9.5 | 7.8, 6.5, 7.8 |
| `uniform`, AVX-512 | 9.9, 8.7, 9.7 | 7.8, 6.8, 7.9 |
| Allocations; bytes, `uniform` | 5.1; 2,978 | 3.1; 2,638 |
| Balance proof under load, bytes | 4,170 | 4,860 |

With 1,000 transfers per block, two runs fell from 5.6 and 6.6 to 4.6 and 5.5 µs, and allocation **rose** from 2,329 to 2,606 bytes.

### Roofline

| Work per transfer | Bound, µs (computed) | One profile of 6.2 µs |
|---|---|---|
| Tables: about 23 rewrites of an account and 7 of a replay record, 1.3 kB at 0.45 ns to hash and 0.45 to merge and copy | 1.2 | 2.2, with the sweep |
| Three lookups: about 25 cache lines at 12 ns | 0.3 | 0.9 |
| 25 further compressions at 29 ns, the staged credits' included | 0.7 | 0.9 |
| Decoding, rules, and 39 streams for each block | 0.7 | 2.2 |

The rest of the profile is flat: outside the hash kernels, only the lookups' cache misses (0.5) and copying (0.4) exceed 0.35 µs.

## Changes

Each row ran once against the then current code on a shared core, with `uniform` and AVX2, unless it lists two runs. Differences of 2% are noise.

| Change | 250 per block | 1,000 per block | Kept |
|---|---|---|---|
| 32 partitions of accounts and 16 of replay entries, instead of one for each slot | -14% | -7% | Yes |
| A sweep rewrites only the runs that lose an entry, at most every 30 s | 0% | 0%; 15% fewer bytes | Yes; entries live about 10 s longer |
| The received encoding serves for the size and the log, and the block's accounts have 64-bit map keys | -5%, -4% | -6%, -7% | Yes |
| Prefetched directory entries, with the next row | -5% | -2% | Yes |
| A merge without branches on key order | 0% | | No |
| 8 partitions of accounts | -3%; proofs 8% larger | | No: a merge of a large state would stall four times as long |
| Twice as many superseded accounts | +1%; 8% fewer bytes | | No |
| Leaves of 10 accounts | +1%; balance proofs 29% smaller | | Not yet: it adds 8% to the accounts' memory, and changes every genesis |

A partition now holds several slots, so a slot's proof is a window of each run, and a directory in each run locates the slots. A lookup reads one word of each run's Bloom filter, and
then interpolates within the slot. The cache of a frozen slot's digest is gone, because its partition changes in every block. A member hashes those records again in each block of a freeze.

## Wrong guesses

- **Coarse partitions were expected to save 3 µs with 40 shards, and saved about 1.** They remove the fixed cost of 200 slots for each block, but each partition has more levels, so the bytes rewritten stay.
  The gain is large only where a shard has many slots.
- **A hash table in each run** made lookups cheap, but filling it cost 0.7 of 10.6 µs in a profile, and 5 bytes for each account. Interpolation needs neither.
- **A write buffer above the slots** rewrites as many bytes as coarse partitions (computed), and would have changed every proof. It was not built.

## Not reduced

- **Witnesses.** In one run of 2 x 8 with an account price and uniform small payments, a member received 1,044 bytes for each transfer, against 241 in a run without. It spent 3.2 µs on verifying proofs and 1.1 on decoding
  them; most of the rest is the I/O of those bytes. Smaller leaves would save a fifth. A separate tree of account keys with 16-byte hashes would need about 450 bytes for each proof (computed), and the
  [question through the streams](../decisions/account-price-of-existing-payees.md#options) about 20.
- **Bytes per transfer.** A block of 250 has 230 bytes for each, and one of 1,000 has 201. The difference is the Merkle path of each of 39 staged deliveries.
