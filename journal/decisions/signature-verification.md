# Signature verification

## Problem

Payer signatures are the largest CPU cost per transfer. The batch verifier of curve25519-voi ("the library") takes
about 27 us per signature. A verifier of our own is consensus-critical code, so it had to at least double the
library's speed and accept the same signatures.

Times are measured unless labelled otherwise. They are process CPU time on one thread, garbage collection included,
with Go 1.26.8 on a shared AMD EPYC (Zen 4) virtual machine. Its speed varied by a factor of 2 between runs, so the
variants ran alternately. Compare figures only within one table. No Intel processor was measured.

## Decision

`internal/crypto/edbatch` checks the cofactored ZIP-215 batch equation with AVX-512 IFMA. The 128-bit coefficients
come from the operating system on every call. An avo program in the module `internal/crypto/generator` writes the assembly:
`go generate ./internal/crypto/edbatch`.

- **Field.** Each vector holds one 51-bit limb of 8 elements. Point addition adds and subtracts products before it
  carries them.
- **Decompression.** One exponentiation decodes 16 points, as two independent chains of squarings.
- **Multi-scalar multiplication.** Pippenger's method runs with one window per lane. Each lane has its own buckets, so
  lanes never conflict. Windows are 4 bits wide below 64 signatures, 5 or 6 bits below 288, and 8 bits from there on.
- **Coefficients.** The random bits are read as signed digits, so a coefficient fills exactly 16 windows of 8 bits.
  An unsigned coefficient would carry into a 17th window and need a third vector addition.

`crypto.VerifyBatch` passes batches of 8 to 2,048 signatures to `edbatch`. It retries a rejected batch in groups of 64
and has the library check a rejected group one by one, so only the library reports a signature as invalid. The library also
handles smaller batches, processors without IFMA and `purego` builds. [transfer-cost.md](../experiments/transfer-cost.md) has later changes.

## Result

Microseconds per signature, as the median of 15 alternating pairs of runs. The speedup is computed within each pair.
This table and the roofline precede commit bdf9860, whose gain is listed under "Gain of each step".

| Batch size | Invalid | Library | `VerifyBatch` | Speedup, median (range) |
|---|---|---|---|---|
| 8 | 0 | 43.1 | 30.7 | 1.35 (1.11 to 1.55) |
| 16 | 0 | 40.0 | 18.9 | 2.10 (1.68 to 2.33) |
| 64 | 0 | 36.6 | 10.4 | 3.45 (2.97 to 4.15) |
| 512 | 0 | 26.9 | 7.3 | 3.71 (3.37 to 4.31) |
| 2,000 | 0 | 27.4 | 6.6 | 4.27 (3.65 to 4.67) |
| 512 | 1 | 75.9 | 29.6 | 2.63 (2.31 to 3.46) |
| 512 | 512 | 72.0 | 99.3 | 0.74 (0.66 to 0.80) |

The last row is the cost of this design. When every group of 64 has an invalid signature, both vector passes are wasted.

These commands time the same two paths by wall clock. The Go runtime warns that it does not know `avx512ifma`, but
`golang.org/x/sys/cpu` applies the setting.

```sh
go test ./internal/crypto -run '^$' -bench VerifyBatch -cpu 1
GODEBUG=cpu.avx512ifma=off go test ./internal/crypto -run '^$' -bench VerifyBatch -cpu 1
```

## Roofline

Independent 512-bit IFMA instructions complete at one per 0.44 ns. The bounds below are extrapolated from that rate,
per signature in a batch of 2,000.

| Stage | Work | IFMA instructions | Bound, us |
|---|---|---|---|
| Decompression | 2 points; 253 squarings and 20 multiplications per 8 points | 2,200 | 0.97 |
| Bucket accumulation | 6 vector additions of 7 multiplications | 2,160 | 0.95 |
| Bucket sums and doublings | 1,312 vector additions of 9 multiplications per batch | 300 | 0.13 |
| SHA-512 and scalar arithmetic | Not vectorized; measured, of which SHA-512 is 0.59 us | 0 | 1.35 |
| Total | | 4,660 | 3.4 |

The measured 6.6 us is about twice the bound, which omits carries, additions, shuffles and allocation. A vector
multiplication takes 28.6 ns against a bound of 22.4, and a squaring in a dependent chain 24.4 ns against 13.6.

## Gain of each step

| Step | Batch size | Before | After |
|---|---|---|---|
| Vector field, decompression and buckets, with the library's scalar arithmetic | 2,000 | 27.7 us | 6.7 us |
| Within that step: windows of 5 or 6 bits instead of 4 | 192 | 10.2 us | 9.6 us |
| Within that step: windows of 8 bits instead of 5 or 6 | 2,000 | 8.8 us | 7.9 us |
| Scalar arithmetic from filippo.io/edwards25519 | 2,000 | speedup 3.79 | speedup 4.27 |

Each row is its own alternating comparison. Decompression and the bucket method share a point representation, so
neither was measured without the other. The ranges of the last row overlap. In isolation, hashing and scalar
arithmetic took 2.54 us per signature with the library and 1.35 us in a prototype of the replacement.

Commit bdf9860 runs two squaring chains at once, and moves canonical reduction and digit extraction from Go into the
kernels. The three changes were measured together, in microseconds per signature over 15 alternating runs.

| Batch size | Before, median (range) | After, median (range) |
|---|---|---|
| 8 | 33.9 (27.8 to 46.3) | 31.3 (24.5 to 49.1) |
| 64 | 10.7 (9.6 to 13.1) | 9.6 (7.6 to 12.4) |
| 512 | 7.2 (5.7 to 8.8) | 5.8 (4.8 to 7.9) |
| 2,000 | 6.3 (5.1 to 7.8) | 5.3 (4.4 to 7.0) |

In a profile at 512 signatures after that commit, bucket accumulation takes 33%, decompression 26%, bucket sums and
doublings 13%, scalar arithmetic 10%, SHA-512 9% and allocation 4%.

## What failed

- **One window width.** At 64 signatures, 8-bit windows take 16.6 us against 12.1, because the bucket sums dominate.
  At 2,000, 4-bit windows take 9.8 us against 7.9. The two thresholds are the measured crossover points.
- **Very small batches.** Each call pays for 256 sequential doublings. The speedup is 0.95 at 4 signatures and 1.15 at 6.

## Agreement with the library

The tests call `edbatch` directly, so the fallback cannot hide a false rejection. They are skipped without IFMA.

- Both accept all 484 pairs of key and commitment from the 14 small-order encodings and 8 mixed-order points, singly
  and in batches. Both reject unreduced scalars and points off the curve.
- Field operations and point addition match `math/big` at the limb bounds.
- Three differential fuzz targets ran for 60 s each without a difference: whole batches (108,031 inputs),
  decompression with scalar multiplication (151,239) and field operations against `math/big` (404,914).
- The tests detected all 6 injected defects: a cofactor of 4, constant coefficients, no square root check, no scalar
  range check, a wrong sign bit and a wrong reduction constant.

## Without AVX-512: what is left

A review assumed 27 us per signature on such processors, which is the library's cost. The [AVX2 kernels](../experiments/validator-cpu.md) already exist.
Measured at 7f7894a on one thread of an AMD EPYC (Zen 5), one run, in microseconds per signature:

| Batch size | 1 | 8 | 32 | 64 | 512 | 2,000 |
|---|---|---|---|---|---|---|
| AVX-512 IFMA | 27 | 12.1 | 4.7 | 3.3 | 2.0 | 1.8 |
| AVX2 | 33 | 21.6 | 13.1 | 8.6 | 6.2 | 5.6 |

Signatures were 14% of all CPU time in a profile of 40 committees of 5 at 60,000/s without AVX-512. At 512 signatures, field multiplications
take 40% and the squarings of decompression 29%. A multiplication of 8 elements has 481 instructions and takes about 43 ns, or
an estimated three instructions per cycle, so only fewer instructions help. These options have computed gains:

| Option | Gain | Why not |
|---|---|---|
| Six floating-point limbs of 42.5 bits, with the high halves chained through the multiply-adds | 229 instead of 240 instructions for 4 products, and additions without carries: about 15% | A second representation in consensus-critical code. Processors with only two floating-point ports gain nothing. |
| Ten limbs of 25.5 bits with integer multiplications | About 240 instructions too | The first AVX2 kernels did this, and were slower. |
| Coefficients of 64 bits | 9% | It gives up the usual margin for 1% of a validator's CPU. |
| A block carries the sum of the x-coordinates of a transfer's two points. Both then follow from one batched inversion, without square roots. | About a third; with one sum for four points, a little less | 32 or 16 more bytes per transfer, and links limit a leader too. Each byte also costs CPU, so IFMA machines gain nothing. A faulty leader can omit the sums. This is the largest option left. |
| Cached decompressed keys | Up to a sixth | Only for repeated payers. |

A single BLS check takes 0.75 ms without AVX-512, and 1.0 ms with 267 keys. Updating the previous certificate's key sum would save about
half of that difference, or 1% of a large network's CPU time (computed).

### Fewer instructions: a wrong guess

After the [other costs per transfer](../experiments/transfer-cost.md) had fallen, signatures were 57% of a member's CPU time at 80,000/s (measured, 4 validators, Zen 3).
So two options were built after all. Measured on an otherwise idle AMD EPYC (Zen 3) with batches of 512, three runs each, in microseconds per signature:

| Step | Instructions | One thread | All 32 hardware threads |
|---|---|---|---|
| 7f7894a | About 4,700 for a bucket addition, 358 for a squaring | 8.1, 9.1, 8.2 | Not measured |
| One kernel for a point addition, with delayed carries | 3,960 for a bucket addition | 7.9, 7.9, 8.0 | 12.4, 12.2, 12.2 |
| Also [squarings in signed floating-point limbs](../experiments/signature-float-squaring.patch), with chained high halves | About 290 for a squaring | 8.1, 8.2, 8.1 | 12.2, 11.8, 11.9 |

A sixth fewer instructions saved 3%. The likely limit is the floating-point ports, whose work the first step left unchanged and the second
increased; no performance counters were available. The first step stays, because both instruction sets now share one addition formula in the generator.
The second was dropped. What was left was to do fewer field operations: [hints and running sums](../experiments/cpu-in-wide.md#payer-signatures).
