# CPU of a validator at 40 shards

## Problem

To carry 120,000 transfers/s with 1,000 validators on 192 cores, the target was 0.03 cores per validator plus 12 µs per transfer per
member. **Neither part is met.** Against v0.1.0, the cost per transfer fell by a fifth and the fixed cost rose by a quarter. At 1,500
transfers/s per committee the total is about unchanged. A [second pass](#second-pass) saved about a tenth without AVX-512, and nothing
measurable with it. All figures are measured unless labelled otherwise.

## Fit

[validator-cpu.py](validator-cpu.py) runs two rates for 29 s each on one cluster, with `wan`, 250 ms rounds and 30 s epochs. The versions ran
alternately, and each cell lists its three runs in order. The totals include all other changes since v0.1.0.

```sh
python3 journal/experiments/validator-cpu.py bin/salvora 3000 30000 --validators 200 --committees 20 --root-size 80 --accounts 4000000
python3 journal/experiments/validator-cpu.py bin/salvora 1000 10000 --validators 100 --committees 4 --root-size 40 --accounts 3000000
```

| Shape | 32-core AMD EPYC machine | Commit | Fixed, cores | Per transfer, µs |
|---|---|---|---|---|
| 20 x 10 | With AVX-512, busy with other work | v0.1.0 | 0.038, 0.036, 0.035 | 18.7, 20.9, 20.2 |
| | | 0685ba7 | 0.045, 0.045, 0.045 | 16.4, 15.8, 16.7 |
| 20 x 10 | Without AVX-512, otherwise idle | v0.1.0 | 0.068, 0.060, 0.060 | 43.5, 43.2, 41.8 |
| | | 0685ba7 | 0.072, 0.070, 0.071 | 35.2, 32.9, 31.1 |
| 4 x 25 | Without AVX-512, two clusters at once | v0.1.0 | 0.040, 0.033, 0.032 | 39.4, 35.6, 35.8 |
| | | f81b3d5 | 0.047, 0.044, 0.045 | 36.4, 35.4, 35.6 |

The machine without AVX-512 is also an older processor. With 4 shards, blocks now come every 125 ms and spread over 1,024 slots, each with
a fixed cost per change. That probably cancels the gains per transfer.

## Profile and roofline

One of 24 machines with AVX-512 was sampled for 30 s at 38c4310: shape `wide`, `mixed`, 60,000/s. Its 42 validators averaged 0.109 cores. The
bounds are extrapolated from the unit costs in [roofline.md](roofline.md) and [bls-verification.md](../decisions/bls-verification.md), for 1,500 transfers/s.

| Work | Thousandths of a core | Bound |
|---|---|---|
| Sockets and TLS records; scheduling, timers and the CPU emulation | 10.5 and 9.3 | Not computed |
| Execution, of which a quarter is the replay of movers | 15.4 | 4.3, at 2.3 µs per transfer |
| BLS checks, mostly a root member's 40 certificates per block | 12.7 | About 10: the main kernel runs at 79% of its instruction bound |
| Root blocks: coding, hashing, application, log and serving | 11.6 | Not computed |
| Allocation and collection; page faults and new file pages | 10.9 and 10.3 | 0 with reused memory |
| Payer signatures | 6.8 | 5.1, at 3.4 µs |
| Block log, snapshots and archive | 5.1 | Not computed |
| Shard proposals; entry nodes and leaders' admission | 4.5 and 3.4 | Not computed |
| BLS signing | 3.4 | 1.4; blinding doubles the multiplication |
| TLS handshakes; other | 2.6 and 2.5 | |

The profile is flat. The checks that the protocol requires, with their signing, take 0.016 of the 0.03 cores allowed for all fixed work. Meeting the
target needs fewer root rounds, root members or messages, and each of those costs latency or safety margin.

## Changes

Clusters ran the old and the new build on alternate validators, 20 of each, in one run. Other rows list three runs on a busy machine.

| Commit | Change | Measure | Before | After |
|---|---|---|---|---|
| 57f2e4d | Timers on a timerfd and raw socket calls, which leave the runtime's monitor thread asleep | 2 x 20 at 2,000/s: cores; of the monitor | 0.079; 0.006 | 0.074; under 0.001 |
| 9f66440 | The same for the emulation's CPU clock | 2 x 20, `mixed`, idle with reshuffles: monitor and clock, cores | 0.0032 | 0.0005 |
| 0685ba7 | The heap keeps its peak while 40% of the machine's memory is available | The same run: faults, `madvise` and marking, cores | 0.0019 | 0.0004 |
| | | Resident MB | 138 | 188 |
| | | `wide`, one profile each: faults and new file pages, cores | 0.017 | 0.010 |
| 6ec0184 | One term of the batch equation for each payer | 750 signatures, two thirds by one payer, µs each | 4.4, 4.8, 4.9 | 3.5, 3.9, 4.3 |
| | | The same without AVX-512 | 20.5, 19.1, 15.3 | 14.5, 13.4, 13.4 |
| 23f91c8 | AVX2 kernels for signature batches | 512 signatures on the idle machine without AVX-512, against v0.1.0, µs each | 19.0, 19.1, 18.4 | 11.4, 13.0, 10.9 |
| | | 2,000 signatures | 16.5, 16.7, 16.6 | 9.5, 9.4, 9.4 |
| f558b6e | The leader runs the prefetching iterator that it had discarded | `BenchmarkCheckAdmission`, µs | 4.4, 5.9, 4.2 | 2.8, 3.0, 2.8 |
| fc9fcd5 | Reused tables and a plain integer loop in root block coding | `BenchmarkApplyClaims/all`, ms | 1.20, 1.48, 1.77 | 0.73, 0.95, 1.16 |
| 113a6a7 | A filter for every run of the replay table | `BenchmarkBuildBlock/hot-payer`, µs per transfer | 10.1, 10.2, 9.3 | 7.7, 7.9, 6.5 |
| | | `small`, two series; up to a tenth worse | 8.1-8.7, 8.9-9.9 | 9.2-9.7, 8.4-10.5 |
| 291f353 | A sweep merges a slot only if an entry has expired | `BenchmarkDeleteFunc`, nothing expired, ms | 27, 24, 21 | 4.8, 4.9, 5.8 |
| | It filters in place | A quarter expired: ms; MB allocated | 54, 37, 31; 83 | 52, 40, 48; 56 |

- **Preemption.** The monitor thread also preempts goroutines. An event loop therefore wakes it after each 5 ms of work, and so does background work.
  Timers now round up to 2 ms, like the timer slack that clusters already had.
- **AVX2.** Decompression took 45% of the library's time. The new kernels keep the memory layout of the IFMA kernels and split each limb for
  32-bit multiplications, so both share the Go code and every test. They win from 64 signatures.
- **Replay filters.** In the profile, three validators at their limit of 0.15 cores spent 0.015 each on lookups, and no other over 0.003. A frequent
  payer's slot is too large for 16-bit tags. The busiest committee sets the latency, so its gain outweighs a small loss elsewhere.

## Wrong guesses and options not built

- A first profile with two shards put the trie at a fifth of all CPU. With 40 shards a shard has 102 slots, and the trie's updates take 5%.
- Local profiles showed few page faults, and the first one of `wide` showed 18%. Those virtual machines pay heavily for the first use of a page.
- One Fp12 accumulator per lane in the Miller loop needs 61,000 IFMA instructions per step at 40 certificates, against 60,000 now (computed).
- One aggregate signature for all shard certificates of a root block would save a quarter of their check (extrapolated), or 2% of the total. The
  individual certificates would no longer be verified.
- Letting each root member check a random half of the certificates is unsafe: with a third of the seats faulty, a false certificate would be notarized
  about half of the time.

## Second pass

The fits compare 356a5ea with e3281da, and include the protocol changes between them.

| Shape | Machine | Commit | Fixed, cores | Per transfer, µs | At the high rate, cores |
|---|---|---|---|---|---|
| 20 x 10 | 32 cores without AVX-512, three runs | 356a5ea | 0.085, 0.072, 0.072 | 34.5, 33.2, 31.3 | 0.130, 0.120, 0.117 |
| | | e3281da | 0.074, 0.068, 0.064 | 25.8, 28.0, 31.8 | 0.110, 0.108, 0.110 |
| 5 x 10 | 8 cores with AVX-512: mean (range) of nine machines | 356a5ea | 0.054 (0.048-0.065) | 29.9 (25.4-35.1) | 0.097 |
| | | e3281da, less three protocol commits | 0.056 (0.045-0.072) | 29.3 (23.5-34.4) | 0.098 |
| 20 x 10 | 32 cores with AVX-512, at a load average of 34-105 | 356a5ea | 0.053, 0.055 | 20.8, 24.1 | 0.083, 0.089 |
| | One run between those two | e3281da | 0.053 | 24.5 | 0.088 |

```sh
python3 journal/experiments/validator-cpu.py bin/salvora 750 7500 --validators 50 --committees 5 --root-size 20 --accounts 3750000
```

The small shape has too few peers for the handshakes below. It does not show the other gains either, and the cause was not isolated.

### Changes

"Network" rows compare builds within one run: 396 validators on nine machines with AVX-512, 16 committees, every validator in the root,
`mixed`, `wan` and 24,000/s. Each build ran on 99 validators for 60 s, and costs are in thousandths of a core, of about 120.

| Commit | Change | Measure | Before | After |
|---|---|---|---|---|
| e3281da | Huge pages for the heap | Network: all samples; page faults | 118.2; 1.1 | 113.6; 3.7 |
| | | 20 validators each on a busy machine | 86.6; 1.2 | 86.0; 3.9 |
| | | 40 validators each on a busy machine, CPU time | 79.9 | 81.9 |
| ab6a7fc | Cached digests of exported slots | Network | 1.6 | 0.2 |
| 5bbbfa2 | Idle connections stay for 120 s instead of 15 | Network: handshakes; a `desktop`'s connections | 2.3; 266 | 1.3; 337 |
| c9cf913 | One heap profile sample per 8 MiB | Network | 0.8 | 0.1 |
| 07e17d2 | Archive segments leave the page cache, and are copied once less | Network | 1.7 | 1.5 |
| b5747f6 | The emulation cancels unused timers and reuses delay buffers | Context switches per second, 40 validators each | 459 | 411 |
| | | The same in the network, `desktop` | 621 | 611 |
| d0f6706, ee3d8a5 | BLS kernels for AVX2 and FMA | 40 certificates without AVX-512, ms | 22.3, 22.4, 22.4 | 15.8, 15.7, 15.6 |
| ee3d8a5 | One lane for each certificate's key sum | 40 certificates with AVX-512, busy machine, ms | 8.4, 8.3, 7.8 | 8.6, 7.4, 8.0 |
| 1e10fdb | Ed25519 products with FMA | 512 signatures without AVX-512, µs each | 11.5, 11.9, 18.0 | 9.6, 12.1, 8.8 |
| d15ae0e | Scalar doublings join a batch's windows | 64 signatures without AVX-512, µs each | 13.7, 15.0, 18.6 | 12.4, 12.3, 16.5 |
| | | With AVX-512, best of 20: 8; 64; 512 signatures | 22.0; 7.7; 4.9 | 24.0; 7.0; 4.2 |

The key sums take 270 vector additions instead of 360 (computed), but their gain is within the noise.

### Priority and the emulation

While the root loop had priority, the emulation gave waiting client connections no share of the CPU, although the validator did not hold
them back. Counting each as a full share would be wrong too, because it has only microseconds of work. Since b5747f6, client connections wait at the
validator's priority gate, for at most 150 ms like the other loops. Nothing holds back an accepted peer handshake, so the emulation now
counts those against the root loop.

### Dropped

| Option | Result |
|---|---|
| Profile-guided optimization | 123.6 against 118.2 in the network, and 83.2 against 86.6 locally. A clean build takes 4 CPU minutes. |
| AVX2 kernels for a single certificate | 1.5 ms against the library's 1.15, so they start at 8 certificates |
| Splitting FMA products by rounding toward zero | No faster than rounding to nearest, which needs no change of MXCSR |
| Unreduced batch scalars in `math/big` | 218 µs against 213 for 256 signatures |

One comparison assigned builds by validator index modulo 4, which also selects the cohort that moves. The two cohorts that moved
used about 20 more, so only pairs with the same role were compared, and the next run mixed the cohorts.

### What remains

In the network's profile, execution takes 17%, peer connections with their emulation 14%, scheduling and timers 13%, BLS checks 12%,
storage 9% and payer signatures 6%. A validator handles about 135 messages per second, 47 of them block fragments, and switches context about 560
times. No single saving of over 2% was found there. Recycled log files could save about that much (extrapolated), but recovery would have
to tell stale records from damage. The target needs fewer blocks, fragments or root members per second.
