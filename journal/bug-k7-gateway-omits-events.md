# K7: a gateway can omit an event

Known from the journal. A page verified without a payment, or without its `account_price`.

## Fixed

| Omission | Fix | Test, which fails without it |
|---|---|---|
| The `account_price` of a debit | Each committed debit needs its block's body proof, also for a price of 0. The debits of one block share it. | `TestFeedRefusesADebitWithoutTheProofOfItsAccountPrice`; "a debit without the proof of its account price is invalid" |
| Events that a replayed page of an honest gateway skips | [Each page names its request](bug-clients-1-replayed-page.md). | `TestResponseToAnotherRequestSkipsNoEvent` |

The first costs one body proof for each block with a debit. It [broke some honest pages](bug-history-5-body-proof-missing.md) at first.

## Partly fixed: a comparison with verified balances

A first analysis rejected this as inexact: a feed has committed credits and a balance only settled ones, and no node proves the balance at a past cursor.
Bounds avoid both problems (`client/feedcheck.go`). Every 6 s, a Go feed reads the heads, a balance with the tokens of all those heads, and the heads again.
That balance includes each event delivered before, and none after the second heads. Once the feed has passed them, the events between give an interval for the balance
at the feed's start. The intervals of a complete feed intersect. If they do not, the feed fails.

`TestFeedFailsIfTheBalanceShowsAnOmittedEvent` failed before. `TestCreditThatSettlesAfterTheStartOfAFeedIsNoOmission` fails without the tokens.
In a 16-minute run on 12 validator processes, none of 71 `watch` commands raised a false alarm. It had fees, account prices, rejections, rewards, slot moves,
64 reshuffles, and kills and pauses of the gateway.

It costs each feed three reads in 6 s. It detects an omission only after later cursors were delivered. It cannot cover these cases:

| Case | Why |
|---|---|
| Events before the call's first balance, and histories | No balance is provable at a past cursor. A reader of a whole history can compare its sum. |
| Amounts that cancel, or that the traffic during each sample exceeds | The bounds still intersect. |
| A gateway that holds back one shard's cursor | An honest one can lag too. The check runs once the cursor advances. |
| A gateway that is the client's only node, as in every TypeScript feed | It can refuse the balances. TypeScript therefore has no such check. |

## Open: a proof that no event is omitted

No existing proof excludes this, short of the whole block.

1. A block commits to its transfers by position, in leaves of 8. Nothing in a header says which accounts a leaf touches. If a client has not
   seen some leaf, a block with a payment to it in that leaf and a block without one give it indistinguishable hashes.
2. The state commits to an account's balance, and not to the number or the hash of its events. A credit and an equal debit leave the same
   record as no event. Outcomes are keyed by payer and id, which a payee does not know, and are pruned after minutes.

| Option | Result |
|---|---|
| The client reads every leaf | Complete, and exists: it is `salvora gateway`. At 60,000 transfers/s and about 230 stored bytes each, it handles about 14 MB/s (extrapolated). |
| Each block commits to its sorted accounts | A new proof. An idle feed would need one proof of absence for each block of each shard: 160 a second with 40 shards. Not built. |
| Each account's record counts its events | A new proof, and the cheapest: one for each page. It changes the 28-byte record, the credits, the state sync and the migration. Not built. |

`TestFeedRefusesAPageThatOmitsAnEvent` is expected to fail.
