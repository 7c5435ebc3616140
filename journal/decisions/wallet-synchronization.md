# Wallet synchronization

## Problem

Each epoch's transition held 600 keys of 96 bytes, so a week cost 20 MB and 336 pairing checks.

## Bytes

A committee is now a bitmap of validator ids, and the header's hash checks the rebuilt keys. Validators can change their keys, so the server must know which ones the client has.

| Option | Result |
|---|---|
| A bitmap of known ids | Each changed key fails a hash, and costs a full page |
| The epoch of the cache | The server would have to replay which keys the client has seen |
| **4 bytes of each cached key in the request** | Stateless, in one round trip, for 16 kB of upload a page. A ground collision costs one full page. |

A week of 600 in 4,000 takes 301 kB, and 630 kB without a cache (measured on a synthetic chain). No coding gets the latter below 500 kB: the keys alone take 326 kB, and an epoch at least 600 bytes.

## Time

Measured in Node.js 20 with `@noble/curves`, in ms of CPU on a busy machine:

| Step | Before | Now |
|---|---|---|
| Parse a key | 3.1 | 0.9 without the subgroup check, which the pairing makes on the sum; nothing with a cached y |
| Sum 400 keys | 11.7 | Affine additions that share inversions; not timed alone |
| Check a certificate | 31 | About 13 in a batch. The messages differ, so the sum of the signatures needs no random factors. |

Chromium needs 2.9 s with the cache, and 4.3 s without (one run each). **The aim of a second is missed.** The rest is linear in the epochs.
Skipping epochs by overlap does not work: two random roots share 90 members, and a safe skip needs 201. A committee that signs only once a day would cut the work 48 times, but is a new duty for validators. 
A later run took 3.2 s and 5.1 s, with the same bytes. Of the cached case in Node.js, the key sums take 30%, the pairings with their subgroup checks 35%, hashing to the curve 14%,
expanding the bitmaps 7% and parsing the signatures 6%, so no single step gives a factor of 3.

WebAssembly does not reach the aim either. `mcl-wasm` 2.4.1 took 3.4 ms for a sum of 400 keys, 1.4 ms for a Miller loop and 0.9 ms for the other steps: about 1.9 s for 336 epochs
(extrapolated), and 600 kB more code. It was not adopted.

## Result

Measured in Chromium until a verified balance, after 336 epochs with a root of 600. The chain is synthetic, and the AMD EPYC machine was busy:

| Validators | With the cache | Without |
|---|---|---|
| 1,000 | 175 kB, 3.1 s | 214 kB, 3.7 s |
| 4,000 | 301 kB, 2.9 s | 630 kB, 4.3 s |

```sh
WALLET_SHAPE="4000 600 336" node --test --test-name-pattern=returning sdk/typescript/test/browser.test.js
```
