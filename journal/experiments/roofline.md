# Roofline of a committee member

## Problem

A committee of 100 must carry 6,000 to 13,000 transfers/s with 3 million accounts. Its 55th fastest member has 0.5 cores
and a link of 200 / 50 Mbit/s. Before any tuning, all validator CPU was about 100 µs per transfer per member (measured on
4 x 25). This page computes the limits, so that each profile can be compared with them.

Unit costs are measured on one core of a shared AMD EPYC (Zen 4) virtual machine. Every bound is extrapolated from them.

| Unit | Cost |
|---|---|
| SHA-256 compression of 64 B: 16 lanes of AVX-512 / one short message | 45 / 130 ns |
| Cache miss: dependent / with 64 in flight | 215 / 12 ns |
| Ed25519 in a batch of 2,000: instruction bound / measured | 3.4 / 6.6 µs |
| Message that wakes an idle process | 160 µs |
| fsync / BLS signature | 0.35 / 0.2 ms |

## CPU

A `retail` transfer changes about 1.6 accounts after netting, adds one replay entry and later deletes it.

| Work per transfer | Bound, µs | At the start, µs (measured) |
|---|---|---|
| Payer signature | 3.4 | 6.6 |
| Hashes of body, key, two addresses, outcome, credit and their trees: 14 compressions | 0.6 | 4 |
| Rules and netting: 4 hash table operations | 0.2 | 2 |
| State in a copy-on-write binary trie: 70 compressions, 110 cache lines, 20 allocations, their collection | 7 | 21 |
| or state in sorted runs, merged geometrically: 22 records rewritten, 10 cache lines | 1.5 | |
| TCP, TLS, decoding and the log for 185 B | 0.8 | not measured |
| Total with the trie / with runs | 12 / 6.5 | |

Other costs are per second, so their share depends on the rate:

| Work | Cores | µs per transfer at 6,000/s | at 13,000/s |
|---|---|---|---|
| Root chain, idle root member (measured) | 0.05 | 8.3 | 3.8 |
| Two blocks a second: fsync, vote, 12 messages | 0.005 | 0.8 | 0.4 |
| One snapshot of 200 MB in each 30 s epoch, at 1 GB/s | 0.007 | 1.1 | 0.5 |
| A quarter of the members download one, at 200 MB/s for both ends | 0.008 | 1.4 | 0.6 |
| The same quarter executes two shards | | 25% of execution | the same |

The state layout is the largest gap, and tuning the trie cannot close it: its bound alone is twice that of the signatures.

## Bandwidth

A transfer takes 154 B in a block once the network id is not repeated: signature 64, payer 32, payee 32, id 16, and 10
for the rest. Its credit adds up to 33 B at the payee's shard. So a block stream is about 185 B per transfer.

| Rate | Stream, Mbit/s | Copies that 50 Mbit/s can send | One copy of a 500 ms block at 50 / 1,000 Mbit/s |
|---|---|---|---|
| 1,500/s | 2.2 | 22 | 22 / 1 ms |
| 6,000/s | 8.9 | 5.6 | 89 / 4 ms |
| 13,000/s | 19.2 | 2.6 | 192 / 10 ms |

- Most terms have a leader with 50 Mbit/s. With a relay tree of fanout 10, it saturates at 3,400/s.
- Relays must be the members with 1,000 Mbit/s. A limit of 3,000 B sent per transfer allows each 16 copies.
- A limit of 250 B received allows an erasure code an expansion of at most 1.35.
- A member with 5 Mbit/s cannot receive more than 3,400 transfers/s, whatever it skips.

## Disk

One fsync per block is 2 to 4 a second, of about 14,000 that a disk sustains. The log grows by 2.4 MB/s at 13,000/s.
Snapshots write more than the log does: 7 MB/s with 30 s epochs.

A replay entry lives for its validity (30 s by default), the grace (64 s at two blocks a second) and half a sweep (32 s).
That is 760,000 entries at 6,000/s and 1.6 million at 13,000/s, against 3 million accounts of 40 B.

## Round trips

One-way delays under `wan` are 50 ms on average and at most 100 ms. A step that waits for a quorum takes about 60 ms.

| Step until `committed`, at 6,000/s | Mean, ms | Worst, ms |
|---|---|---|
| Entry node to leader | 50 | 100 |
| Wait for the next shard block | half a round | a round |
| Build and upload | 120 | 150 |
| Two hops down, verification at 0.5 cores, votes back | 240 | 330 |
| Header to the root leader | 50 | 100 |
| Wait for the next root block | half a round | a round |
| Root proposal over two hops, two rounds of votes, certificate over two hops | 400 | 550 |
| Total with rounds of 500 ms | 1,360 | 2,230 |
| Total with rounds of 250 ms, whose blocks are half the size | 1,020 | 1,630 |

A p99 of 1.5 s therefore needs rounds near 250 ms, or shard blocks timed to reach the root leader just before it proposes.
