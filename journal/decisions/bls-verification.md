# BLS verification

## Problem

BLS12-381 work is the largest fixed cost of a large network. In each round, every root member checks up to 40 or more
shard certificates, every node checks root certificates, and a collector aggregates hundreds of votes. With
gnark-crypto ("the library"), one check takes 1.8 ms and a batch of 40 takes 35 ms. A verifier of our own is
consensus-critical code, so it had to double the library's speed and accept the same signatures.

## Decision

`internal/crypto/blsbatch` verifies and aggregates with AVX-512 IFMA, or from 8 signatures
[with AVX2 and FMA](../experiments/validator-cpu.md#second-pass). It can only accept. The library repeats every
check that fails, and serves other processors and `purego` builds. Signing and key decoding always use the library.
Without IFMA, the library [also checks plain sums](../experiments/cpu-in-wide.md#certificates). `go generate ./internal/crypto/blsbatch` writes the assembly.

| Part | Method |
|---|---|
| Field | 8 limbs of 52 bits in 8 lanes. The 35 spare bits let a sum of up to 16 products share one Montgomery reduction. |
| Fp12 | One element per vector, with its 6 Fp2 coefficients in 6 lanes. Batches and single checks share this code. |
| Miller loop | One pair per lane computes lines, which multiply one accumulator. A vector with at most 2 pairs packs independent products into its free lanes. |
| G1 | Complete addition formulas, so signatures of small order need no special case. Every signature gets its own subgroup check. |
| Key sums | 8 partial sums per certificate. If two are equal or opposite, the library takes over. |
| Hash to curve | 4 messages per vector, without an inversion or cofactor clearing. |
| Coefficients | 64 secret random bits, applied as two 32-bit halves through the curve's endomorphism. |

Cofactor clearing multiplies the hash `H` by `h = 1 - u`, where `u` is the curve parameter. The ate pairing is linear on
the whole curve over Fp, so `e([h]H, K) = e(H, K)^h`. Since `h` is invertible modulo the group order,
`e(S, G) = e([h]H, K)` holds exactly if `e(S, [1/h]G) = e(H, K)`. The verifier computes `[1/h]G` once.

## Result

Measured wall-clock microseconds per operation on one thread, as the median (range) of 15 alternating runs. The machine
was a shared, busy AMD EPYC (Zen 4) virtual machine with Go 1.26.8. No Intel processor was measured.

| Operation | Library, 4d12051 | Vector code, 45ccc86 | Packed tangents, da2e2e2 | Fp2 kernels, 1447714 | Speedup |
|---|---|---|---|---|---|
| 1 signature | 1,792 (1,252 to 2,076) | 1,021 | 942 | 892 (738 to 1,230) | 2.0 |
| 1 certificate, 55 keys | 1,812 (1,370 to 2,162) | 1,083 | 988 | 944 (811 to 1,281) | 1.9 |
| 1 certificate, 267 keys | 2,228 (1,693 to 2,756) | 1,313 | 1,208 | 1,125 (920 to 1,522) | 2.0 |
| 2 certificates, 55 keys each | 2,577 (2,017 to 3,197) | 1,416 | 1,429 | 1,397 (1,205 to 1,873) | 1.8 |
| 10 certificates | 9,278 (6,922 to 11,227) | 3,119 | 3,112 | 3,077 (2,637 to 4,338) | 3.0 |
| 40 certificates | 34,786 (25,887 to 40,844) | 9,391 | 9,414 | 9,299 (8,309 to 12,939) | 3.7 |
| Aggregate 267 signatures | 7,655 (5,776 to 10,074) | 1,913 | 1,864 | 1,908 (1,772 to 2,665) | 4.0 |

[On an idle machine](../experiments/speed-gains.md#vector-code), the gain of 45ccc86 was confirmed. Those of the two later steps were within
the variation between runs.

A well-formed wrong signature pays for both paths: about 2.8 ms instead of 1.8 (extrapolated). A batch that fails is
checked again one certificate at a time.

```sh
go test ./internal/crypto -run '^$' -bench BLS -cpu 1
GODEBUG=cpu.avx512ifma=off go test ./internal/crypto -run '^$' -bench BLS -cpu 1
```

## Remaining cost

A sum of 3 Fp2 products has 1,424 IFMA instructions. It takes 796 ns (measured), against 627 ns at the rate of 0.44 ns
per instruction (extrapolated), so further gains need fewer products. Shares of measured profiles:

| Stage | 1 certificate, 55 keys (1447714) | 40 certificates (45ccc86) |
|---|---|---|
| Miller loop | 38% | 45% |
| Final exponentiation | 34% | 4% |
| Signature decompression and subgroup check | 11% | 10% |
| Hash to curve and coefficients | 10% | 19% |
| Key sums | 4% | 19% |

A single check is a chain of dependent operations. It fills 6 of 8 lanes in Fp12 and 2 of 8 in the hash, and its one
signature is decompressed and checked by the library.

## Rejected options

| Option | Reason |
|---|---|
| Signing with the vector hash | No repeatable gain. Measured: 283 to 249 us in one series, 295 to 285 and 298 us in another. |
| One Fp12 element per lane | By operation count, no faster at 40 certificates. A single check would need a second Fp12 implementation. |
| Cached committee key sums | With two thirds signing, subtracting the absent keys halves the additions: at most 10% of a batch (extrapolated). Every caller would have to pass a committee and a bitmap. |
| Reusing the hash of a message just signed | At most 9% of a single check (extrapolated), for a shared cache. |
| One subgroup check on the combined signature | Unsound. The cofactor is divisible by 3, so a signature with a component of order 3 would pass one time in three. |

## Agreement with the library

The tests call `blsbatch` directly, so the fallback cannot hide a false rejection. They run on both sets of kernels.

- Both reject the identity, points outside the subgroup, empty and cancelling key sets, and wrong messages, at every
  index of batches of 1, 2, 8 and 17. Decompression agrees on all 8 flag combinations and on unreduced coordinates.
- Five differential fuzz targets ran for 90 s each without a difference: kernels (36,391 inputs), decompression with the
  subgroup check (496,510), hash to curve (111,212), pairing values (7,698) and whole batches (23,667).
- The tests detect 7 injected defects: no subgroup check, equal coefficients, no square root check, no compression flag
  check, a wrong sign in the hash, and no identity check on the signature or on the key sum. The last two passed at
  first, because a later check rejects the same input, and now have their own test.
