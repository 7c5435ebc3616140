# An existing payee costs no account price

## Problem

With a fee of 1 and an account price of 1,000, eight payments of 5 to existing accounts debited 5,048 instead of 48. An independent tester (a model)
found it. A payment below the price paid that price if its payee was new to the *payer's* shard, because that shard knew nothing else. With 40 shards,
39 first customers of each merchant paid it. On eb550a5, a payout of 20,000 rows of 5 emptied an account of 1,000,000 after 1,480 rows (measured).

The price must stay, or one fee buys a permanent record. A credit must never fail (S8). The default `max_charge` is the fees alone, so the payer cannot
lend the price either. So the payer's shard has to learn, before the debit, whether the account exists.

## Options

| Option | Result |
|---|---|
| Charge, and let the destination refund | Needs `max_charge` and funds above the price for every small payment. Rejected on paper. |
| The destination bounces or burns a small credit to a new account | A credit could fail, and `committed` would no longer mean paid. Rejected on paper. |
| Each shard holds a filter of all accounts | 30 million accounts at 2 bytes are 60 MB in each shard, and an attacker can search for false positives offline, which are free accounts. Rejected on paper. |
| A question and an answer through the credit streams | About 20 bytes for each payee, and ordered without clocks. But the transfer waits for one or two more root passes, a question for a refused transfer is free consensus work, and every reader of streams must learn a second kind of entry. The runner-up; not built. |
| The client attaches the proof | The raw JSON API would no longer work by itself. |
| The leader fetches proofs | Members could not tell a censor from a leader that waits for a proof, so a cheating leader could omit every first payment (L3). The leader would also do all fetching, and never passes a reason on. |
| **The admitting member fetches proofs, and they travel with the transfer** | Chosen. |

## Design

The member asks the payee's committee through the router that serves balances, which already retries, changes peers and shares its capacity among clients.
It attaches the proofs as the transfer's *witness*, which is in forwards, escalations and the block. Every member thus judges the same input, and a
leader that omits or refuses such a transfer is escalated like any other. If the payee is absent and `max_charge` is too low, the member refuses with the needed amount.

| Question | Answer |
|---|---|
| What is a proof checked against? | The root state keeps each shard's state root and confirmed positions for 32 root blocks, if there is an account price. A `BalanceProof` would have added the shard header, its path and a slot proof to each witness. |
| A slot moves | A shard's earlier heads expire when it gains a slot, since they lack its accounts. The leader refuses the transfer, and the member fetches again without telling the client. |
| A cheating leader uses an old absence | It must be of a root block from the anchor time on, and at most 32 blocks old. |
| An honest but lagging validator does | A member accepts an absence only from a root block with a time after the request's arrival. |
| A local payee has a staged credit (K6) | It needs a proof like a remote payee. The proof's root height keeps a leader from using an older root block. This replaces the deferral table. |
| A faulty member forwards the transfer first, without proofs | The leader drops copies by a hash that covers the witness. By the body hash, a held copy would displace the good one. |
| Proofs inflate blocks | Each 256 bytes weigh as one payment, in blocks, queues and the leader's rate. A proof cannot be padded. |
| A client makes validators fetch proofs for free | Proofs for a transfer that does not execute count against the client's 250 state proofs a second. |
| Proofs wait at a member while its leader stalls | A node holds at most 32,768, and one client half of those. Further transfers are `busy`. |
| Proved payees are permanent state for one fee | The table holds at most 262,144 keys. A partition that overflows is emptied, which costs only new proofs. |

## What it costs

Measured on 4 cores of a busy machine, with 3 committees, a fee of 1 and a price of 1,000. Builds ran alternately, three times each unless noted. The newer
build also has the other changes of format 4. eb550a5 charged the price for most of these payments.

| Measurement | eb550a5 | With witnesses |
|---|---|---|
| `wan`, 12 validators, 50 single calls a second: p50 of a first payment to a payee | 706-720 ms | 805-880 ms |
| The same payments again | 699-741 ms | 748-761 ms |
| 9 validators, 8,000/s of 1-4 units to uniform payees among a million: CPU per transfer and member | 66-68 µs | 100-115 µs |
| The same: p50 and p99 | 319-324 and 534-543 ms | 372-436 and 609-743 ms |
| The same: the cluster's files after 80,000 transfers | 192-194 MB | 676-678 MB |
| The same at 16,000/s, once, before the change below: settled per second, and p50 | 15,528 and 0.41 s | 11,214 and 2.36 s |
| An account price of 0, 8,000/s: CPU per transfer and member | 66-78 µs | 65-68 µs |
| `flood-state --accounts`, once: fees and prices for each created account | 1,001.1 | 1,001.1 |

The first version took 110-124 µs. A profile showed a tenth of the time in encoding the same proofs again, to measure, hash, store and archive a block.
A witness now keeps its bytes. A proof of presence shows one leaf of any run with the key, because accounts are never deleted.

The remaining cost is size: a member received about 1.7 kB for each transfer of that load, in which two thirds of the payees are remote. A leaf has 720 bytes, and the
path about 430. Sharing the summary and the upper path within a block would save about a quarter (calculated; not built). A load of mostly distinct small payees
across shards is where the runner-up would win.

From version 5 on, [most proofs of existing payees are shorter, and no part of the block](leaves-outside-blocks.md).

## Wrong guesses

- The anchor seemed to make a deferral unnecessary by itself. But a transfer that is valid for 30 s has an anchor 30 s ago, so an honest member with an old root block would
  have repeated K6. Hence the rule on arrival time.
- The first test of that rule passed without it, because only the member lagged and its peer answered from a newer root block.
- The censorship detector seemed to need no change. But it excuses a transfer that was inadmissible during the last six blocks, and a fresh witness always was, so a leader
  could refuse every such transfer. A witness of a later root block is now its own reason, which is no excuse.
- A leaf of its own for the witnesses would have broken the archive's readers, which rebuild the payload tree from the first leaf and the transfers. The body holds their hash instead.

## Limits

- The deferral table ordered a charge after the *sending* of a transfer without clocks, for payees in the payer's shard. Now a cheating leader, or a member whose clock is
  behind, can charge for a payee that was created after the anchor and within the last 32 root blocks. That needs a `max_charge` that allows the price. The clients' orders sign one only for a payee that they have proved absent.
  Their other transfers with such a limit are anchored at the present, so only a payee that is created after the signing can cost its price.
- Payers in two shards that both pay a new payee before its first credit settles both pay the price.
- A small payment to a payee that the shard does not remember needs an answer from the payee's committee.
- An escalation is limited to one seat's share of the inclusion lane. With over about 140 seats, a transfer with one proof exceeds it (calculated), as large batches already did.

## Tests

`accountprice_test.go` in `internal/core/ledger` has the rules and forged proofs, `witness_test.go` in `internal/service/shard` has lagging and faulty validators,
and `accountprice_test.go` in `cmd/salvora` runs on processes. Thirteen removed rules each failed a test. A quarter of the simulator's seeds have an account price: 400 of
those passed, with 283 slot moves and 150 runs with adversaries. Of 200 more on the final code, one failed before its first root block, and so before any transfer.

## A loop of requests

A simulator seed never ended. A member whose state lagged took a transfer with a future anchor, fetched an absence that no block could use yet, and fetched it again at once.
With both shards on that node, no time passed; a real process would spin until its state caught up. A transfer now requests proofs at most once for each root block.
`TestUnusableProofIsRequestedOnceForEachRootBlock` counts 63 requests, against 425 before.
