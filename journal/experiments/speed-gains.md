# Speed gains on an idle machine

Most gains were first timed on a busy machine. Here, old and new versions ran alternately on a virtual machine that ran
nothing else. All figures are measured, and each cell lists its runs in order. A gain counts as shown only if the
new median lies outside the old range.

Unless stated otherwise, the machine had 32 AMD EPYC (Zen 3) cores **without AVX-512**, so signatures and hashes took the
library paths. Its host had other tenants. Clusters used loopback, TLS, fsync and workload `retail`, and shared the cores
with the load generator. In every run with 100 validators, all transfers settled and all checks of `bench` passed.

## Total against the baseline

**On shape `small`, the sustained rate rose from at most 10,000/s to at least 24,000/s.** At 10,000/s, CPU per
transfer fell by 38%.

```sh
salvora cluster up --dir D --validators 100 --committees 4 --accounts 1000000 --epoch 10s
salvora bench --dir D --rate R --duration 33s --seed K --json
```

Each run used a new cluster for its rates in turn, with 3 or 4 reshuffles at each. It began at 10,000/s, and continued
upward if p99 was within 3 s, and otherwise downward. A dash marks a rate that was not run.

| Rate/s | Commit | Worst committee's settle p99, s | Commit p99, s | CPU per transfer per member, µs |
|---|---|---|---|---|
| 5,000 | `baseline` | 3.08, -, 3.26 | 2.50, -, 2.68 | 186, -, 162 |
| 7,500 | `baseline` | 3.25, -, 3.04 | 2.33, -, 2.42 | 130, -, 125 |
| 10,000 | `baseline` | 3.48, 2.98, 3.03 | 2.65, 2.09, 2.27 | 106, 98, 98 |
| 12,500 | `baseline` | -, 4.64, - | -, 3.42, - | -, 95, - |
| 10,000 | `7d9afaf` | 0.98, 0.95, 0.95 | 0.73, 0.72, 0.71 | 63, 60, 60 |
| 20,000 | `7d9afaf` | 1.24, 1.29, 1.28 | 0.82, 0.85, 0.80 | 49, 48, 48 |
| 24,000 | `7d9afaf` | 1.89, 1.91, 1.43 | 1.23, 1.18, 0.91 | 47, 46, 43 |

No higher rate was run; at 24,000/s the validators use 25 to 28 cores. The baseline's p99 is near the limit at every rate up to
10,000/s, so it has no sharp sustained rate. The processors waited for the host for 27, 8 and 3 s in total in the baseline's
runs, and for 10, 2 and 0.4 s in the others.

### Earlier comparison

`b6a9f79` sustained about 17,000/s. It followed 20,000/s with 23,000/s if p99 was within 3 s, and otherwise with 17,000/s.

| Rate/s | Commit | Worst committee's settle p99, s | Commit p99, s | CPU per transfer per member, µs |
|---|---|---|---|---|
| 5,000 | `baseline` | 2.47, 2.16, 2.02 | 1.87, 1.51, 1.51 | 174, 150, 146 |
| 5,000 | `b6a9f79` | 0.84, 0.87, 0.90 | 0.56, 0.56, 0.62 | 105, 100, 110 |
| 10,000 | `baseline` | 4.11, 3.38, 4.02 | 3.31, 2.53, 2.98 | 112, 106, 104 |
| 10,000 | `b6a9f79` | 1.00, 0.96, 1.05 | 0.73, 0.71, 0.74 | 76, 71, 79 |
| 17,000 | `b6a9f79` | 2.37, -, 2.38 | 1.47, -, 1.56 | 65, -, 65 |
| 20,000 | `b6a9f79` | 4.98, 1.85, 4.62 | 3.80, 1.20, 3.43 | 62, 57, 61 |
| 23,000 | `b6a9f79` | -, 5.83, - | -, 4.89, - | -, 56, - |

The limit is CPU: at 20,000/s the validators use 28 to 29 cores. That rate held only in the run whose processors waited
least for the host: 1 s in total, against 16 and 63 s. In the baseline's runs they waited 28, 4 and 7 s.

## One committee of 100 at saturation

**At saturation a transfer costs 32-39 µs per member, which misses the target of 28 µs on this processor.** That is 0.652, 0.55
and 0.52 of an unbatched signature check, so the median meets the target of 0.65. `64c9111` had 1.02, 0.86 and 0.70.
The byte targets of 250 and 3,000 are met in every step.

```sh
go test crypto/ed25519 -run '^$' -bench Verification -cpu 1
salvora cluster up --dir D --validators 100 --committees 1 --accounts 750000
salvora bench --dir D --rate R --duration 15s --seed R --json
```

After 5 s without load, rates rose until settle p99 exceeded 3 s. That last step counts as saturation: the validators used 29 to 30 cores.
The unbatched check took 59.7, 60.5 and 59.3 µs before the runs of `64c9111`, and 59.8, 59.6 and 61.0 µs before the others.

| Commit | Offered/s | Settled/s, drain included | Settle p99, s | CPU per transfer per member, µs | Median member receives, B | Busiest sends, B |
|---|---|---|---|---|---|---|
| `64c9111` | 6,000 | 4,864; 5,795; 5,715 | 7.18, 2.44, 1.56 | 61.0, 50.8, 47.0 | 215, 202, 199 | 1,877; 1,915; 1,928 |
| `64c9111` | 8,000 | -; 5,578; 7,489 | -, 7.88, 2.06 | -, 52.2, 38.5 | -, 200, 199 | -; 1,746; 1,916 |
| `64c9111` | 10,000 | -; -; 7,159 | -, -, 8.61 | -, -, 41.8 | -, -, 209 | -; -; 1,587 |
| `7d9afaf` | 6,000 | 5,799; 5,874; 5,801 | 1.15, 0.95, 1.00 | 43.0, 39.5, 40.2 | 199, 199, 199 | 1,926; 1,932; 1,922 |
| `7d9afaf` | 8,000 | 7,420; 7,637; 7,724 | 1.84, 1.48, 1.16 | 37.4, 36.1, 34.7 | 197, 195, 195 | 1,905; 1,909; 1,913 |
| `7d9afaf` | 10,000 | 7,391; 8,946; 9,238 | 6.64, 3.06, 2.54 | 39.0, 32.6, 31.3 | 197, 206, 197 | 1,776; 1,711; 1,904 |
| `7d9afaf` | 12,000 | -; -; 9,018 | -, -, 5.79 | -, -, 31.7 | -, -, 200 | -; -; 1,770 |

The processors waited for the host for 6, 8 and 0.3 s in the runs of `64c9111`, and for 9, 0.7 and 0.4 s in the others. The third
runs are therefore the fairest pair: 10-25% less CPU at equal rates.

### Earlier comparison

The cluster had `--validators 100 --committees 1 --accounts 100000`. Rates rose in steps of 10 s until settle p99 exceeded
3 s. The first step began directly after start-up and includes its cost. Every validator is also a root member.

| Commit | Offered/s | Settled/s, drain included | Settle p99, s | CPU per transfer per member, µs | Median member receives, B | Busiest sends, B |
|---|---|---|---|---|---|---|
| `baseline` | 2,500 | 2,400; 2,402; 2,379 | 2.90, 1.86, 2.16 | 104, 90, 83 | | |
| `baseline` | 3,500 | 3,364; 3,365; 3,393 | 0.72, 0.55, 0.55 | 61, 55, 55 | | |
| `baseline` | 5,000 | 4,167; 4,743; 4,694 | 4.24, 1.72, 2.34 | 66, 54, 54 | | |
| `47301d9` | 6,000 | 5,056; 5,291; 5,328 | 3.22, 2.34, 2.23 | 55, 55, 52 | 216, 211, 204 | 1,918; 1,924; 1,943 |
| `47301d9` | 8,000 | -; 6,490; 6,876 | -, 3.59, 2.52 | -, 44, 43 | -, 205, 203 | -; 1,908; 1,908 |
| `47301d9` | 10,000 | -; -; 6,923 | -, -, 5.68 | -, -, 43 | -, -, 207 | -; -; 1,785 |

One unbatched check (`go test crypto/ed25519 -run '^$' -bench Verification -cpu 1`) took 59.5 to 63.5 µs in the same six
runs, with a median of 60.1. A transfer therefore cost 0.72 of a check. Batched
signature checks take at least 17 of the 43 µs on this processor. The byte targets of 250 and 3,000 are met.

## Single commits

Each commit ran against its parent. Benchmarks ran with `go test PACKAGE -run '^$' -bench NAME -cpu 1`.

| Change | Commit | Measure | Before | After | Result |
|---|---|---|---|---|---|
| Batched certificates | `7d4d2f8` | `Verify40Signatures`, both variants at this commit, ms | 45.3, 46.2, 45.9 | 20.6, 19.7, 19.9 | 2.3 times as fast |
| State as sorted runs | `e7b850f` | `BuildBlock/retail`, 150 blocks, µs per transfer | 15.1, 17.1, 17.3 | 6.7, 6.8, 6.9 | 2.5 times |
| Batched hashing | `2ce7074` | The same | 9.1, 7.3, 7.1 | 5.8, 6.1, 5.9 | 1.2 times |
| Joint trie descent | `1d32afe` | The same | 6.3, 6.5, 6.2 | 5.9, 6.3, 5.9 | 1.08 times; ranges overlap |
| Snapshot import | `4d12051` | `Snapshot/read`, ms | 230, 248, 269 | 110, 152, 151 | 1.7 times |
| Bulk signing | `472ab36` | User CPU of `bench --rate 10000 --duration 3s`; 8 validators, 4 committees, 10,000 accounts; s | 2.22, 2.13, 2.24 | 1.17, 1.28, 1.24 | 1.8 times |
| Shared proofs | `aad1b67` | The same | 1.11, 1.11, 1.31 | 0.99, 1.02, 0.87 | 1.1 times |
| Parallel audit sums | `4d64e9b` | `audit`; 30 validators, 10 committees, 2 million accounts; ms | 394, 393, 428 | 334, 343, 331 | 1.2 times |
| Gateway blob files | `416a842` | `AppendBlocks`, `-cpu 3 -benchtime 150x`, thousand transfers/s | 321, 310, 276 | 304, 287, 295 | Not shown |
| | | Bytes written per transfer | 566, 602, 586 | 676, 649, 654 | 11% worse |

The gateway rows store 2.25 million transfers. The [earlier comparison](../decisions/gateway.md#value-separation), which showed a gain,
stored 6 million and was not repeated.

### Memory and cache changes

Where a commit added or changed its benchmark, the parent ran that version too, without the new prefetch call.

| Change | Commit | Measure | Before | After | Result |
|---|---|---|---|---|---|
| 28-byte accounts | `0ba4967` | `BuildBlock/retail`, 150 blocks, µs per transfer | 5.35, 6.28, 5.96 | 5.57, 5.62, 5.70 | Not shown |
| | | MB allocated per block, in every run | 4.31 | 2.40 | 44% less |
| Prefetched runs | `c696d76` | The same with cold caches, µs per transfer | 6.13, 6.16, 6.16 | 5.89, 5.76, 5.44 | 1.07 times as fast |
| Paired SHA-256 | `6fbd8df` | `BatchHasher/QueueSum`, 74 B, ns | 175, 161, 168 | 59, 60, 59 | 2.8 times |
| | | 480 B, ns | 405, 405, 403 | 188, 193, 195 | 2.1 times |
| Signature buffers, larger batches | `9d2789b` | `VerifyBatch`, 512 signatures, µs each | 17.5, 17.0, 17.1 | 18.8, 18.8, 18.9 | **10% worse**; cause not investigated |
| | | 2,000 signatures, µs each | 17.8, 16.9, 17.7 | 16.8, 16.8, 17.3 | 1.06 times; ranges overlap |
| | | MB allocated for 2,000, in every run | 1.40 | 1.90 | 36% more; only the vector path reuses buffers |
| Fewer chunk copies | `9f3d54e` | `Snapshot/read`, 9 iterations, ms | 78, 80, 82 | 73, 73, 74 | 1.09 times |
| | | MB allocated, in every run | 80.5 | 58.6 | 27% less |
| | | `Snapshot/write`, ms | 47, 50, 50 | 50, 47, 50 | Not shown |
| Prefetched admission | `9c6f150` | `CheckAdmission/prefetched`, 100 requests, µs per transfer | 3.37, 3.33, 3.44 | 2.83, 2.61, 2.45 | 1.3 times |
| Beacon commitments, without their vector code | `f11570e` | `SumConstants`, ms | 7.5, 5.4, 5.8 | 2.2, 2.5, 2.9 | 2.3 times |
| | | `OpenShare`, ms | 11.3, 7.8, 8.5 | 4.5, 4.8, 6.1 | 1.8 times |

## Vector code

These commits need AVX-512 IFMA, so they ran against their parents five times on an 8-core AMD EPYC (Zen 5) virtual machine.
It was otherwise idle; its load average fell from 3.7 to 2.4 meanwhile. On Zen 3 none of them gains anything.
The benchmarks are `VerifyBatch` and `BLS` in `internal/crypto`.

| Change | Commit | Measure | Before | After | Result |
|---|---|---|---|---|---|
| Ed25519 batches | `4bb527d` | 512 signatures, µs each | 18.9, 25.1, 22.8, 22.9, 23.4 | 5.4, 5.5, 5.2, 4.8, 5.3 | 4.3 times as fast |
| Two squaring chains | `bdf9860` | 512 signatures, µs each | 4.7, 5.1, 4.9, 5.2, 5.3 | 4.4, 4.8, 4.3, 4.2, 4.4 | 1.2 times; ranges overlap |
| | | 2,000 signatures, µs each | 5.1, 5.4, 4.8, 5.1, 5.5 | 3.4, 4.5, 4.0, 4.2, 4.0 | 1.3 times |
| BLS | `45ccc86` | 1 certificate of 55 keys, ms | 1.43, 1.62, 1.48, 1.38, 1.54 | 0.61, 0.77, 0.75, 0.75, 0.74 | 2.0 times |
| | | 40 certificates, ms | 29.9, 31.2, 29.3, 26.6, 25.2 | 5.7, 7.0, 6.7, 6.6, 6.6 | 4.4 times |
| | | Aggregate 267 signatures, ms | 6.1, 6.9, 6.3, 5.9, 6.3 | 1.2, 1.5, 1.4, 1.4, 1.2 | 4.5 times |
| Packed tangents | `da2e2e2` | 1 certificate, ms | 0.77, 0.78, 0.64, 0.74, 0.75 | 0.71, 0.75, 0.69, 0.58, 0.71 | Not shown |
| Fp2 kernels | `1447714` | 1 certificate, ms | 0.71, 0.79, 0.53, 0.59, 0.70 | 0.62, 0.64, 0.57, 0.64, 0.56 | Not shown |

## Protocol options

Each run used a new cluster of 100 validators with 20,000 accounts.

- Credits: `--committees 4 --network wan --round 300ms --epoch 60s`, 5 s idle, then 8,000/s for 10 s.
- Dissemination: `--committees 1 --hardware mixed --network wan --round 400ms --epoch 10s`, 25 s idle, then 3,000/s for 14 s.

| Option | Compared | Measure | Without | With | Result |
|---|---|---|---|---|---|
| Early credits | `--early-credits` at `84f4807` | Settle p50, s | 1.83, 1.74, 1.76 | 1.32, 1.32, 1.36 | 0.43 s less |
| | | Worst committee's p99, s | 2.25, 2.48, 2.31 | 2.10, 2.07, 2.12 | 0.21 s less |
| Credit blocks | `2af21a1` and its parent | Settle p50, s | 1.75, 1.71, 1.74 | 1.60, 1.73, 1.77 | Not shown |
| | | Worst committee's p99, s | 2.31, 2.25, 2.42 | 2.38, 2.48, 2.42 | 0.1 s worse; ranges overlap |
| Coded blocks | `--tree-only` at `84f4807` | Commit p99, s | 5.08, 4.07, 4.12 | 2.95, 3.72, 5.38 | Median 0.4 s less, but also the worst run |
| | | Received per transfer, B | 185, 175, 177 | 209, 212, 225 | 20% more |

## Not repeated

The other changes were not timed by themselves here. They include the client's backlog rules
([entry-nodes.md](../decisions/entry-nodes.md)), the timer slack and root changes ([root-fixed-cost.md](../decisions/root-fixed-cost.md)), and the
pacing of snapshots and replay ([tail-latency.md](tail-latency.md)). The certificate buffers (`5cb28ff`) and the root's
fewer connections (`8a5d082`) are also only part of the totals, as are the [root views](../decisions/root-views.md#real-runs).
