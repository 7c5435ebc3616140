# Ledger state

## Problem

A member executes up to 8 non-final blocks and drops them after a forced term change. Meanwhile it serves
proofs of the final state and writes snapshots of an older one. The targets were 50 MB for 750,000
accounts, and 6 µs per transfer. The first design, a deep copy-on-write trie, missed the time target by a
factor of 3 to 4. Its replacement, a trie of slots that each hold sorted runs, takes 6 µs and 37 MB.
[memory-and-disk.md](../experiments/memory-and-disk.md) covers the later cut to 27 MB, and [member-cost.md](../experiments/member-cost.md) the partitions that replaced one tree for each slot.

## Sorted runs

A changed record cost the deep trie a path of about 7 new branches and a leaf: 21 compressions, 8 allocations and
as many cache misses. The [roofline](../experiments/roofline.md) put even a perfectly tuned version at 7 µs for the tables alone.

| Option | Estimate | Outcome |
|---|---|---|
| Tune the trie: 4-ary branches, huge pages, software prefetch | 15 µs per transfer | Not built |
| Hash only every few blocks | No gain until nearly every leaf changes in between, which takes 10 s | Not built |
| A small trie of recent changes above the large one | Writes as many bytes in total | Not built |
| Log-structured merge tree in each slot | 4 µs | Chosen |

A run is a flat sorted array with a Merkle tree. Runs merge like a binary counter, so a record is rewritten about 9 times,
always sequentially. One tree per slot keeps slot moves and the replay sweep local, and spreads the large merges over time.

Measured with `BenchmarkBuildBlock/retail -cpu 1`, three alternating runs on an otherwise idle virtual machine:

| Step | Commit | µs per transfer | Of which the collector |
|---|---|---|---|
| Deep trie | | 19.6, 19.4, 16.7 | 2.7-3.3 |
| Sorted runs, and replay records of 64 B instead of 83 | e7b850f | 10.1, 6.8, 8.7 | 0.2-0.3 |
| Hash addresses, keys, bodies and outcomes 16 at a time; look up 64 keys together | 2ce7074, fa4f0b4 | 7.1, 5.5, 6.0 | 0.2-0.3 |

| 750,000 accounts | Deep trie | Sorted runs |
|---|---|---|
| Live heap after import | 39.7 MB | 37.2 MB, and up to a quarter more under load |
| Encode / import a snapshot | 29 / 202 ms | 10 / 57 ms |
| Balance proof in a slot with one run | 1,551 B | 1,603 B |

The costs: a root now depends on the order of updates, so a snapshot carries the runs as they are. A proof shows a leaf of
each newer run, about 4 kB under load. An audit needs all chunks of a slot before it knows a balance.

A validator spends about 9 µs instead of 6 with 3 million accounts and 17 or more processes per machine, because each block
starts with cold caches. Lookups and the small runs' copies lead that profile. Blocks of under 1,000 transfers cost more
per transfer: each changed slot has a fixed cost.

- **Tags.** Each run has an array of 16 key bits per record. Keys are hashes, so interpolation finds one within a cache line
  or two. A payer can grind keys, so both the window and the search among equal tags grow exponentially.
- **Balances, not deltas.** Deltas would spare a credit its lookup, but every proof would have to cover every run.
- **Replay keys of 112 bits.** Hitting another payer's key is infeasible. A payer can collide two of its own in 2^56 steps,
  so the duplicate check within a block uses the short key too, and the second transfer is an ordinary reuse of an id (S7).
  The body hash keeps 256 bits, because a collision there would forge a proof of payment.
- **The grace period stays.** Halving it would cut the replay table by a third, but also the time in which a client can
  still learn an outcome.

The following sections describe the deep trie, which is in the history before e7b850f.

## Method

All figures are measured with `BenchmarkBuildBlock/uniform -cpu 1` unless labelled otherwise: 750,000
accounts, 635,000 replay entries, 1,500 transfers per block, garbage collection included. Each variant ran
five times in random order on a shared AMD EPYC virtual machine under other load. One binary varied by
70% between runs, so only large differences mean anything. For scale, the standard library verified an
Ed25519 signature in 115-127 µs and hashed 75 bytes in 0.25 µs.

## Persistent trie or in-place table

| Variant | µs per transfer: best / median / worst | Collector, median |
|---|---|---|
| Persistent trie | 16.9 / 25.6 / 29.0 | 4.3 |
| The same trie updated in place | 13.7 / 14.6 / 23.1 | 1.4 |

The second row overwrites branches and equal-sized leaves, and records no undo data. It only shows what
copying costs; a complete in-place table was not built. Such a table would also need old hashes in its
undo data to prove the final state, a lock between execution and reads, and copy-on-write pages for
snapshots. With a persistent trie, each of those is a pointer to an older version.

We chose the persistent trie because it has no rollback code to get wrong. The price is about 20-45% of
execution time.

## Leaf capacity

| Accounts / replay entries per leaf | µs per transfer: best / median / worst | Live heap of accounts | Balance proof | Import |
|---|---|---|---|---|
| 8 / 4 | 21.3 / 23.2 / 28.7 | 47.9 MB | 1,351 B | 554 ms |
| 16 / 8 (chosen) | 16.9 / 25.6 / 29.0 | 39.7 MB | 1,551 B | 344 ms |
| 32 / 16 | 19.1 / 26.5 / 28.6 | 35.8 MB | 2,015 B | 327 ms |

The times do not separate the three. 16 / 8 saves 8 MB for 200 bytes per proof; the next doubling saves
4 MB for 460 more.

## Optimizations

The estimate before any code was 8.5 µs, and the first version took about 30. The estimate assumed 100 ns
per cache miss. A dependent load from a 128 MB array took 215 ns here, but 12 ns with 64 in flight.

| Step, each on top of the last | µs per transfer: best / median / worst |
|---|---|
| One batched pass per trie | 27.3 / 28.7 / 31.4 |
| Load 64 paths together, level by level | 23.6 / 27.1 / 31.4 |
| Sort by integer prefix, allocate a block's accounts at once, hash by height | 21.0 / 23.5 / 31.2 |
| Hash 16 nodes at a time with AVX-512 | 16.9 / 25.6 / 29.0 |
| Heap advised to use huge pages (trial only) | 16.8 / 20.0 / 23.5 |

By itself the vector hasher takes 131 ns per branch instead of 263, and 376 ns per leaf instead of 631.
Its end-to-end gain is within the noise of these runs.

Hashing all new branches at the end of the pass failed: they had left the cache, and reading them again
cost 2.3 µs per transfer in the profile. They are now hashed after each group of 64 paths.

The remaining profile was flat: per transfer, about 4 µs each for loading paths, SHA-256 compression and the collector.

## Decisions that still hold

- **Chunks are index ranges, not slots.** One payer at 3,000 transfers/s puts about 26 MB of replay entries
  in one slot (extrapolated), which no message holds. Branches commit to their record counts, so any range
  of 2,048 records has a proof, and a peer cannot lie about the number of chunks.
- **Accounts are keyed by address hash.** A payer can choose any 32 bytes as a payee, so raw addresses
  would let it build paths 256 levels deep. Storing both would add 24 MB.
- **The sweep period is the grace in blocks.** A watermark rises only to the time of the slot's previous
  sweep, so the state needs no history of block times. An index by expiry would double the trie updates.
