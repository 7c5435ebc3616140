# A validator's CPU time in shape `wide`

## Problem

With 1,000 processes at 60,000/s and AVX-512 off, a validator took 0.115 cores at 511243f9, or 77 µs for each transfer of its shard. A `home` machine has 0.15 cores, and
the test hosts were saturated. The target was half. **It is missed**; see the [result](#result).

## Where the time went

The profiles of 84 validators cover 70 of the 77 µs. They omit the runtime's monitor thread and part of the kernel. The floors are computed for 250 ms rounds and check groups, from unit
costs with warm caches on an AMD EPYC (Zen 5) without AVX-512. The hosts ran the same signature kernels about 1.6 times slower.

| Work | All validators, µs | `home`, % | Floor, µs | Basis of the floor |
|---|---|---|---|---|
| Payer signatures | 11.2 | 23 | 2.0 | 46 products of 8 field elements |
| Shard certificates, at root members | 10.2 | 6 | 3.2 | 10 pairings at 0.3 ms in each round, at 40% of the validators |
| Sockets, TLS, scheduler and timers | 10.2 | 14 | 1.5 | 280 messages a second at 5 µs, and 1.6 MB |
| Execution | 7.6 | 15 | 2.9 | [member-cost.md](member-cost.md#roofline) |
| Root blocks: decoding, rules, checkpoints | 6.1 | 10 | 0.4 | 200 headers a second |
| Root certificates | 4.8 | 9 | 3.7 | 1.4 checks at 1 ms in each round |
| Entry nodes and leaders | 4.3 | 0 | 0.8 | Two further verifications for each committee of 25 |
| Handovers, snapshots and archive | 4.1 | 6 | 0.4 | 200 kB a second; a sixtieth of the handovers with production epochs |
| Garbage collection | 2.9 | 4 | 0 | |
| Fragments and decoding of blocks | 2.8 | 4 | 0.6 | Two hashes and three copies of 200 bytes |
| Logs and fsync | 1.8 | 4 | 0.4 | 8 syncs a second |
| BLS signing | 1.5 | 3 | 1.1 | 8 signatures a second |
| Handshakes; other | 1.2; 1.4 | 3 | 0 | |

The floors sum to 17 µs, or 27 at the hosts' speed. So half of 77 needs every row within 1.4 times its floor. Outside the curve arithmetic, no function has over 4% of the samples, and most
have under 0.5%.

## Payer signatures

**Hints.** Two square roots were 37% of a verification. The leader has verified each transfer, so it knows both x-coordinates. A proposal now carries one 32-byte sum for the four points of two
transfers, from which a member recovers each with about 18 field products instead of 270 (`edbatch/hints_amd64.go`). It checks each against the curve equation and its sign bit, so a false hint changes no result.

| Option | Bytes per transfer | Products per point (computed) | Built |
|---|---|---|---|
| Each coordinate | 64 | 3 | No |
| One sum for each transfer, which a client could supply | 32 | 11 | No: it changes the API, and doubles the bytes |
| One sum for two transfers | 16 | 18 | Yes |
| One sum for four transfers | 8 | About 60 | No |

- A failed hint costs the square roots of its group of 16 transfers. So a payer with degenerate points slows down no others, and a faulty leader restores about 1.1 times the old cost.
- The median member received 299 instead of 288 bytes for each transfer in one pair of runs, and 272 against eb550a5's 250 in another. A `home` machine relays nothing, so its uplink is unaffected.
- The simulator sends no hints, because whether a leader has them depends on its processor. Its blocks are 16 bytes per transfer too small.

**Running sums.** Pippenger's method summed each bucket with two point additions, which was a third of the work at 250 signatures. Each lane now sorts its digits and keeps one running sum, so a bucket costs one.

Measured on one busy core, in µs per signature, as the median (range) of 6 or 8 alternating runs. Compare only within a row.

| Change | Batch | AVX2, before | AVX2, after | IFMA, before | IFMA, after |
|---|---|---|---|---|---|
| Hints | 250 | 9.4 (8.8-9.7) | 7.1 (6.9-7.6) | 3.3 (3.2-3.7) | 2.9 (2.6-3.1) |
| Running sums | 250 | 7.1 (6.9-7.6) | 6.3 (5.9-7.0) | 2.9 (2.6-3.1) | **3.1** (2.8-3.3) |
| | 2,000 | 5.2 (5.0-5.3) | 5.0 (4.1-5.3) | 2.2 (1.8-2.4) | **2.7** (2.1-2.8) |
| SHA-512 in four lanes | 250 | 5.6 (4.6-6.1) | 4.3 (4.0-5.4) | 2.5 (1.9-3.0) | 2.2 (1.9-2.9) |
| All but SHA-512, against 3fb24e1b | 250 | 8.1 (7.5-9.1) | 5.5 (4.8-7.1) | 3.0 (2.6-3.3) | 2.4 (2.1-2.7) |
| | 2,000 | 7.1 (5.3-8.5) | 4.6 (3.2-6.4) | 2.2 (2.1-2.5) | 2.0 (1.9-2.7) |
| The same without hints, as at a leader | 250 | 8.1 (7.5-9.1) | 7.9 (6.4-10.2) | 3.0 (2.6-3.3) | 2.8 (2.5-3.2) |
| | 2,000 | 7.1 (5.3-8.5) | 7.2 (5.4-8.4) | 2.2 (2.1-2.5) | **2.6** (2.4-3.0) |

Running sums cost IFMA machines time, because the sort is scalar; ordinary processors decided. SHA-512 was 4% of the profile, so most of that row's AVX2 difference is noise.
Long division replaced the library's constant-time scalars, and takes 3% of a verification.

## Certificates

| Change, without IFMA | Before, ms | After, ms |
|---|---|---|
| Adding only the keys in which a root certificate differs from the previous one; three runs each, with a tenth and then three tenths of jitter in the votes' order | 1.40, 1.53, 1.61; 1.48, 1.57, 1.60 | 1.30, 1.31, 1.57; 1.20, 1.41, 1.64 |
| The library instead of the AVX2 kernels, for the sum of 10 certificates; four runs | 4.1, 4.3, 4.5, 5.4 | 3.0, 3.7, 3.9, 4.3 |
| The same for 40 | 12.8-13.2 | 13.0-13.6 |
| No coefficients or subgroup checks in the library's sum of 4 | 1.9, 2.6, 2.6, 2.8 | 1.5, 1.8, 2.1, 2.1 |
| Reusing the hash of a message that the validator has signed | 9% of a check in a profile | Not timed |

With IFMA the cached key sum was 4-16% slower than the vector sum, so it is off there.

## Other changes

- **Emulated uplink.** Of about 110 wakeups by timers in each second, 92 were the emulation's, and 17 of those waited for the uplink. A short wait now adds to the delay of the write.
- **Root logs.** Compression against earlier blocks took 0.5% of the CPU time. Since blocks list differences, a loaded block of 30,111 bytes shrank to 25,188 with it, and to 25,489 without the dictionary.
  Both logs now store plain blocks. The median idle validator of 40 shards wrote 44 kB/s instead of 40 (60 s, once).
- **Heartbeats** left the registry, whose copy in most root blocks was 0.9% of one profile. The header tree takes hashes from the children, and a fetched block is no longer encoded again for its size. None was timed alone.
- **Staged credits** are sorted into one array: from 6.2% to 5.5% of `BenchmarkMember`, which allocates 5% fewer bytes.

## Wrong guesses

- **For a plain sum, the AVX2 pairing kernels are no faster than the library.** They remain for batches, whose coefficients and subgroup checks fill all lanes. A vector product takes 47 cycles for each lane, and a scalar one 65,
  and unused lanes and schoolbook products take the difference.
- **Page faults** were 5% of short runs, which suggested that the heap shrinks and grows. Over 80 s it only grew, with the replay table.
- Scalars in a `[4]uint64` took 9% of a verification, because the compiler keeps arrays in memory. As a struct they take 3%.
- Sorting staged credits without the iterator saved 0.2% of a validator's time, and would have repeated its logic.
- Prefetching the next step's points gained nothing measurable, even with 2,000 signatures.

## Not built

The gains are computed, as a share of a validator's CPU time.

| Option | Gain | Why not |
|---|---|---|
| A pairing on four AVX2 lanes, with Karatsuba products and lazy reduction | About 4% | A third implementation of the tower, and a similar attempt for Ed25519 gained nothing on Zen 3 |
| Precomputed lines for the generator | 0.6% | It needs a Miller loop of our own over the library's types |
| One shard block for each round instead of two | 12%, a fifth of the messages and a sixth of the bytes | About 60 ms more for each of a payment's two blocks |
| No spare fragments | 15% of the bytes | They cover silent relays |
| One encoding of each root checkpoint; an archive that reuses the encoded block | 0.4-0.9% each | |

## Result

**On one machine**, with default rounds, `wan`, `retail` and no CPU limits. The builds alternated, and f46afc1c has the other changes of its day too. The figures are µs for each transfer of
the shard, and include each validator's work as an entry node.

```sh
python3 journal/experiments/role-cpu.py bin/salvora 6000 35 --validators 40 --committees 4 --root-size 8 --accounts 3000000 --epoch 10m --network wan
```

| Shape, transfers/s per shard, machine | Instructions | Member, eb550a5 | Member, f46afc1c | Leader, eb550a5 | Leader, f46afc1c |
|---|---|---|---|---|---|
| 16 x 10, 1,500, 32 idle cores | AVX2 | 57, 51, 50 | 45, 46, 43 | 112, 105, 101 | 78, 85, 85 |
| 4 x 10, 1,500, 5 cores of a busy machine | AVX2 | 46, 43, 42 | 36, 37, 38 | 75, 71, 75 | 54, 56, 57 |
| | AVX-512 | 33, 35, 35 | 29, 31, 30 | 59, 58, 62 | 43, 48, 43 |
| 2 x 8, 6,000, the same cores | AVX2 | 26, 27, 27 | 23, 19, 22 | 40, 44, 42 | 28, 24, 26 |
| | AVX-512 | 21, 23, 23 | 17, 19, 16 | 33, 36, 38 | 21, 23, 19 |

By the medians, a member takes 13-26% less and a leader 19-43% less. Members receive 6-11% more bytes.

**In shape `wide`**, a validator still takes about 0.11 cores, because the default round fell from 500 to 250 ms on the same day. That doubles the work for each root round and shard block. Each column is one run, and the hosts differed.

| Share of the profile, % | 511243f9, 500 ms | d0c91f20, 250 ms | c2a278e4, 250 ms |
|---|---|---|---|
| Payer signatures | 16 | 10 | 13 |
| Shard and root certificates | 21 | 13 | 11 |
| Execution | 11 | 11 | 13 |
| Sockets, TLS, scheduler and timers | 15 | 14 | 14 |
| Root blocks | 9 | 11 | 9 |
| Handovers, snapshots and archive | 6 | 18 | 19 |

The last two profiles cover the part of an epoch in which the movers replay their next shard's blocks. That replay computes every intermediate state root.
A trial with one shard block for each round took 0.106 cores instead of 0.112, while its root made 3.1 blocks a second instead of 2.3 (one run each).
