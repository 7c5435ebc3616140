# Ledger state

## Problem

A member executes up to 8 non-final blocks and drops them after a forced term change. Meanwhile it serves
proofs of the final state and writes snapshots of an older one. The targets were 50 MB for 750,000
accounts, and 6 µs per transfer. **The memory target is met at 39.7 MB. The time target is missed by a
factor of 3 to 4.**

## Method

All figures are measured with `BenchmarkBuildBlock/uniform -cpu 1` unless labelled otherwise: 750,000
accounts, 635,000 replay entries, 1,500 transfers per block, garbage collection included. Each variant ran
five times in random order on a shared AMD EPYC virtual machine under other load. One binary varied by
70% between runs, so only large differences mean anything. For scale, the standard library verified an
Ed25519 signature in 115-127 µs and hashed 75 bytes in 0.25 µs.

## Persistent trie or in-place table

| Variant | µs per transfer: best / median / worst | Collector, median |
|---|---|---|
| Persistent trie (chosen) | 16.9 / 25.6 / 29.0 | 4.3 |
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
| Hash 16 nodes at a time with AVX-512 (current) | 16.9 / 25.6 / 29.0 |
| Heap advised to use huge pages (trial only) | 16.8 / 20.0 / 23.5 |

By itself the vector hasher takes 131 ns per branch instead of 263, and 376 ns per leaf instead of 631.
Its end-to-end gain is within the noise of these runs.

Hashing all new branches at the end of the pass failed: they had left the cache, and reading them again
cost 2.3 µs per transfer in the profile. They are now hashed after each group of 64 paths.

The remaining profile is flat: per transfer, about 4 µs each for loading paths, SHA-256 compression and
the collector. The next candidates are huge pages, reusing the nodes of versions that no reader holds,
and batching the address, transfer and outcome hashes.

## Other decisions

- **One trie per table, not per slot.** Keys start with the slot, so a slot is a subtree. Branches skip
  common bits; otherwise a shard that owns every 40th slot would hash about 5 one-child levels per slot.
- **Chunks are index ranges, not slots.** One payer at 3,000 transfers/s puts about 26 MB of replay entries
  in one slot (extrapolated), which no message holds. Branches commit to their record counts, so any range
  of 2,048 records has a proof, and a peer cannot lie about the number of chunks.
- **Accounts are keyed by address hash.** A payer can choose any 32 bytes as a payee, so raw addresses
  would let it build paths 256 levels deep. Storing both would add 24 MB.
- **The sweep period is the grace in blocks.** A watermark rises only to the time of the slot's previous
  sweep, so the state needs no history of block times. An index by expiry would double the trie updates.
