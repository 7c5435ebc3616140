# Format 4

## Problem

Format 3 could pay twice, hide an event from a verified history, and charge a payer 5,048 units for payments of 40. Each patch at the
client had failed for one reason: the ledger did not prove what the client had to know. A change of any rule also needed a new
genesis, because one constant versioned the rules, the peer protocol and three files. Format 4 is meant to be the last such move,
so this page also decides the fields of the features that follow.

## The transfer

| Field | Why |
|---|---|
| `anchor_time` instead of `valid_until` | The exactly-once argument needs a lower bound that the payer has seen proved. `valid_until - 120 s` was such a bound already, but nothing told a caller so, and clients took it from their own clocks. |
| `kind` | One byte. It selects the fields after `max_charge`. |
| `max_charge` | 1-3 bytes. An absolute amount. |

**The window is 60 s.** With 120 s the replay table would be 60% larger than in format 3, since a record must outlive the window by as
much again. With 30 s no slack would remain for a clock that is ahead, because the clients keep their 30 s of validity by anchoring
30 s back. The price: a local clock may lead by 30 s instead of 90, and three scenarios lost their validity of 100 s (now 55 s, which is stricter).

**Retention counts from the anchor, not from the execution.** The first plan kept a record for 120 s after its execution. Safety needs only
60 s after it, and an execution is at most 60 s after its anchor, so 121 s after the anchor suffice. The sweep and its watermark then stay as
they were. A transfer with the default validity is remembered for 91 s instead of 151 (computed). Its record grew from 64 to 72 bytes, so the
table is 32% smaller.

**The outcome holds the anchor and the debit index.** Two machines that pay one order sign different anchors, so the second gets `conflict`
with a body hash that it does not know. With the other anchor it recomputes that hash from its own payments, and needs no gateway to recognize
its order. A two-level body hash would do the same, at one more hash for every transfer.

**`max_charge` is absolute.** The alternative was to let 0 mean "the fees alone". Offline signers would have kept working without knowing the
fee. But a payer that signs 0 and pays 1 has no limit at all once a live upgrade can change the fee. So checkpoints now carry the prices, and
`signTransfer` needs `maxCharge` on a network with a fee.

**A transfer above its limit is not admitted.** A recorded rejection would answer sooner, but it costs the fee and is final for the key, and
a faulty leader could provoke one with an old view of the payee.

**A block records each transfer's result, debit index, fee and account price.** That replaced two lists. An event now proves its own cost, so a
feed needs neither a body proof nor the prices of past epochs. It adds 3-6 bytes to a transfer.

**Deleted:** dated ids, and the result "conflict", which charged a fee to extend a replay record. Both made a raw id look permanent.

## A wrong guess: anchors at the present

The first version refused a transfer whose anchor was after the member's block time. Eleven simulated tests failed, all with lagging
members. A caller of the JSON API would naturally send its own clock, which is always a round ahead of block time. A member now judges such a
transfer by a root block from after its arrival, as it does for a payer that a recent credit creates.

## The account

`debit_count` takes 8 bytes, so an account grows from 28 to 36. Forty bits would overflow after 388 days at a shard's highest rate.
A running hash of the debits would let a payer check its journal without any block proof, and without trust in retired committees. It was
rejected for its 16-32 bytes in each of 30 million accounts, and one more hash for each transfer.

Larger chunks of accounts broke `TestSyncKeepsTheQueueOfASlowDownlinkShort`: 2.00-2.23 s against its limit of 2 s, and 1.95 s before (simulated, 8 state sizes).

| Tried | Longest queue |
|---|---|
| Chunks of 1,536, 1,280 or 1,024 records | 2.6-3.3, 2.8-7.6, 2.0-6.9 s. Small chunks time out behind each other. |
| 1,536, with timeouts from the observed rate | 1.9-2.2 s, and three other tests failed |
| Not counting the round trips that the least latency already includes | No change |
| **The window grows by 3 instead of 4** | 1.6 s, and the download takes 1 s more of 31 |

The peak came from the first response, which cannot tell a long round trip from a slow link.

## What the format costs the main job

Measured: eb550a5 and 8b0d7d8 alternately, three runs each, on one otherwise idle 32-core AMD EPYC machine without AVX-512 IFMA. Shape `small`
(100 validators, 4 committees, 1 million accounts), 10 s epochs, `retail`, no throttling, no account price, 33 s at each rate. Every run had 3 or 4
reshuffles, settled every transfer and passed its audit. The first run of eb550a5 waited 250 s for its host's processors, and the first of 8b0d7d8 33 s.

| | eb550a5 | Format 4 |
|---|---|---|
| 10,000/s: p50, ms | 490, 376, 388 | 402, 378, 382 |
| 10,000/s: worst committee's p99, ms | 1,213, 598, 596 | 655, 592, 591 |
| 10,000/s: CPU per transfer and member, us | 74.1, 61.0, 58.0 | 63.7, 60.5, 60.9 |
| 20,000/s: p50, ms | 673, 443, 405 | 487, 435, 432 |
| 20,000/s: worst committee's p99, ms | 1,402, 931, 679 | 820, 739, 1,037 |
| 20,000/s: CPU per transfer and member, us | 45.7, 41.6, 41.3 | 44.4, 42.3, 43.0 |
| 20,000/s: bytes that the median member receives per transfer | 297, 400, 397 | 428, 427, 431 |
| Median validator's memory at the end, MiB | 190, 188, 189 | 206, 208, 204 |

So CPU rose by about 3%, within the runs' range; traffic by 7% and memory by 9%. A run of 66 s ends before the first replay record is pruned, so it
shows the larger records and not their shorter life. The changes were not timed one by one here. Those on other paths have their own figures:
[small payments](account-price-of-existing-payees.md), [feeds](complete-histories.md), [restarts](head-poll.md) and [forks](fork-detection.md).

## Versions

| Version | Covers | Changes by |
|---|---|---|
| `GenesisVersion` | The genesis file, and so the network id | A move to a new genesis |
| `Rules.ProtocolVersion` | Validity rules, with the parameters | An activation at an epoch boundary. Each root header names it and the parameters' hash. |
| `peerProtocolVersion` | Frames and messages | The TLS handshake |
| One for each file and proof | That encoding | Its own decoder |

## Fields of later features

These are decided, and enter the encoding with their features. A field that nothing reads could not be tested.

| Feature | Fields | Plain transfers pay |
|---|---|---|
| Holds | Kinds 1 `open`, 2 `capture` and 3 `void`, and a fifth table. As built, held funds stay in the balance, so `Debit` needed no further field ([holds.md](holds.md)). | Nothing more than the kind |

[Live upgrades](live-upgrades.md), [the committee count](committee-count.md) and [owners](owner-keys.md) have their own pages, with the fields as built.
