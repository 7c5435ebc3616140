# K7: a gateway can omit an event

Known from the journal. A page verified without a payment, or without its `account_price`.

## Fixed

| Omission | Fix | Test, which fails without it |
|---|---|---|
| The `account_price` of a debit | Each committed debit needs its block's body proof, also for a price of 0. The debits of one block share it. | `TestFeedRefusesADebitWithoutTheProofOfItsAccountPrice`; "a debit without the proof of its account price is invalid" |
| Events that a replayed page of an honest gateway skips | [Each page names its request](bug-clients-1-replayed-page.md). | `TestResponseToAnotherRequestSkipsNoEvent` |

The first costs one body proof for each block with a debit. It [broke some honest pages](bug-history-5-body-proof-missing.md) at first.

## Open: a dishonest gateway omits a whole event

No existing proof excludes this, short of the whole block.

1. A block commits to its transfers by position, in leaves of 8. Nothing in a header says which accounts a leaf touches. If a client has not
   seen some leaf, a block with a payment to it in that leaf and a block without one give it indistinguishable hashes.
2. The state commits to an account's balance, and not to the number or the hash of its events. A credit and an equal debit leave the same
   record as no event. Outcomes are keyed by payer and id, which a payee does not know, and are pruned after minutes.

| Option | Result |
|---|---|
| The client reads every leaf | Complete, and exists: it is `salvora gateway`. At 60,000 transfers/s and about 230 stored bytes each, it handles about 14 MB/s (extrapolated). |
| The client compares its feed with proven balances | `TestFeedRefusesAPageThatOmitsAnEvent` defeats it with two events that cancel. It is also inexact for an honest gateway: the feed has committed credits and a balance only settled ones (`TestS11BalanceReflectsACreditOfTheFeed`), and nodes prove no past balance for a cursor. Not built. |
| Each block commits to its sorted accounts | A new proof. An idle feed would need one proof of absence for each block of each shard: 160 a second with 40 shards. Not built. |
| Each account's record counts its events | A new proof, and the cheapest: one for each page. It changes the 28-byte record, the credits, the state sync and the migration. Not built. |

`TestFeedRefusesAPageThatOmitsAnEvent` is expected to fail.
