# Holds

## Problem

A marketplace could not reserve funds, an agent's key had no spending limit, and each paid request was a transfer: 3,000 agents at 20 a second would have filled the network.
A hold must not slow plain transfers, and histories must stay provably complete from balances and debit counts.

## Where the held funds are

| Option | Result |
|---|---|
| They leave the balance, as [format-4.md](format-4.md) planned | An expiry is then a credit without a transfer. It needs an event, a proof and an index, and `Debit` needs a signed change of held funds. |
| They stay in it, and the account gets a held sum | 8 bytes more in each of 30 million accounts |
| **They stay in it. The sum is a record of the holds table, and one spare bit of the account says whether to read it.** | Chosen. An open, a void and an expiry move nothing, so the audit and the completeness proof are unchanged. |

Users still see `balance` without the held funds, because earlier programs take it for what they can spend.

## The record

It has the terms' hash, so every capture carries the terms, and so does the id (about 220 characters for one payee). Storing the terms would allow a short id, but tables have fixed-size
records and a hold has up to 16 payees. The key has the whole hash: with 160 bits, a payer could make two terms collide in 2^80 steps, and capture with the other ones.

A closed hold is a zero record until the next sweep, because a deletion rewrites its partition. That also solved slot moves, whose imports can only write: the destination writes zeros for what
the source has deleted, and the digest skips them.

The terms first named the network. A move to a new genesis would then have voided every earned voucher. Without it, an export carries the records, and an open of an open hold is refused.

## Who pays for a capture

| Option | Result |
|---|---|
| The payer's free balance | The payer could block the capture by spending it |
| The captured amount | Safe, but a hold of 1,000 could pay only 999 |
| A reserve alone | A server that has used it up could never collect |
| **A reserve, and then the captured amount** | Chosen |

A failed capture is not recorded: anyone can sign one for a hold that does not exist, and a recorded one would let the capture key burn funds without a voucher. The price is that the loser of a race waits 30 s for its proof.

The first plan keyed a capture by payer and id, like a payment. A payer that learned the id could then block the capture, and a merchant could use up the name of the payer's order. The key now includes the signer.

## Expiry

The replay table's watermark was the obvious rule, but after a stall it leaves only 128 blocks, which a leader can make in seconds. A hold now takes 4 steps, each 5 s and 16 blocks after the last.
Rereading the admission rules showed a second stall: a capture to a stalled *payee* is `busy` while the payer's shard runs on. Exempting captures would have opened the backpressure to anyone, so a block
now says whether it could have held every capture. One stalled committee therefore delays all expiries, which only delays refunds.

Each block reads a sixteenth of the table, and nothing while it is empty. A large table was not measured.

## What plain transfers pay

`Transfer` has a pointer in place of its padded kind byte, and stays at 208 bytes. `BenchmarkBuildBlock` shows no difference beyond its noise of about 20% on a busy machine,
and 8 more allocations a block. Medians of 3 alternating runs, in µs a transfer:

| | retail | small | hot-payer | uniform |
|---|---|---|---|---|
| Before | 4.02 | 4.21 | 3.38 | 4.51 |
| With holds | 3.95 | 3.95 | 3.58 | 4.21 |

On a cluster of 8 validators with 5,000 `retail` transfers/s for 8 s, the commit that added holds (dcd9d83f) and its parent ran alternately, 8 times each, on 3 cores with AVX-512:

| | Validators' CPU, s | Settlement p50, ms | p99, ms |
|---|---|---|---|
| Before | 5.82-6.60, median 6.27 | 263-303 | 469-540 |
| With holds | 6.14-6.98, median 6.53 | 263-296 | 456-562 |

The ranges overlap. The medians of the CPU time differ by 4%, which these runs cannot tell from noise; the first three pairs alone had suggested 7%.

## Tests

`TestS30RacingCapturesNeverExceedTheirHolds` races splits, voids and expiries through reshuffles and a slot move on real processes. The history checker replays every block, and finds each of 12 planted errors.
With `-hold-race-round 300ms`, one run had 779 hold transfers, and an audit at each of its 72 root heights.

The simulator sends holds in one seed of five. Its model compares each hold's record and held sum after every block, and the supply at every root height.
200 such seeds, and 100 of `TestS30HoldsKeepTheirLimitsUnderFaults`, found no fault of the product. They found that the adversary `stage-false-credits` assumed a payment in every transfer.
`bench --hold-chains` sends holds to real processes, in the scenarios of upgrades, growth and retirement under faults.
