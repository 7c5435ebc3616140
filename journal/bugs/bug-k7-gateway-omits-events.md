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
| Events before the call's first balance | No balance is provable at a past cursor, except at the genesis. |
| Amounts that cancel, or that the traffic during each sample exceeds | The bounds still intersect. |
| A gateway that holds back one shard's cursor | An honest one can lag too. The check runs once the cursor advances. |
| A gateway that is the client's only node | It can refuse the balances. |

### Histories, feeds from the genesis, and TypeScript

| Read | Fix | Test, which fails without it |
|---|---|---|
| A Go history, and `history` | At the last page, one sample and the events since the first cursor bound the balance at that cursor. The opening balance plus the history must lie within the bounds. | `TestHistoryFailsOnlyIfTheBalanceShowsAnOmittedEvent` |
| A Go feed from the genesis | The opening balance is its first interval. | `TestFeedFromTheGenesisFailsForAnOmissionBeforeItsFirstBalance` |
| A TypeScript feed | The same samples as in Go, from the nodes in `balanceUrls`. TypeScript has no call for histories. | "a feed fails if the balance shows an omitted event" |

An honest gateway can lack the genesis state, and a stalled shard proves no balance with its pending credits. Refusing those histories would refuse ordinary use, so the
last page says whether it was compared (`TestHistoryWithAnUnsettledCreditIsReturnedUnchecked`). A dishonest gateway can thus avoid the comparison, but visibly. The last page costs
three more reads and one more page, and waits for them for at most 6 s.

A Go `Gateway` remembers the sums of its pages. Each `history` command is a new process, so the last one reads the newer pages again, and a gateway could answer that read differently.
Sums in the cursor were rejected: gateways and stored cursors share its format.

A checkpoint has neither the fee nor the account price, and a caller's wrong value would accuse an honest gateway. TypeScript therefore assumes only that charges are not negative:
an event with a fee discards the lower bound, and keeps the upper one. An account that only receives has the same check as in Go. Without the genesis file, TypeScript cannot verify an opening balance.

In a run of 6 minutes on 12 validator processes, no honest gateway was accused: by 18 `watch` commands from the genesis, 7 TypeScript feeds (326 samples) or 622 histories, of which 2 were
not compared. It had fees, account prices, rejections, slot moves of watched accounts, 46 epochs, kills and pauses of the gateway, and pauses of three validators at once.

## Open: a proof that no event is omitted

No existing proof excludes this, short of the whole block.

1. A block commits to its transfers by position, in leaves of 8. Nothing in a header says which accounts a leaf touches. If a client has not
   seen some leaf, a block with a payment to it in that leaf and a block without one give it indistinguishable hashes.
2. The state commits to an account's balance, and not to the number or the hash of its events. A credit and an equal debit leave the same
   record as no event. Outcomes are keyed by payer and id, which a payee does not know, and are pruned after minutes.

Take two valid chains that differ only in two leaves: in one they hold a credit of the account and a debit of the same total, and in the other transfers between other accounts.
Let both leaves lie between two of the client's balance reads. A gateway that omits the two events of the first chain, and an honest one on the second, send the same events and the same balances,
under hashes that the client cannot open. A check that accepts the honest gateway must accept the other. Reading a balance at every root height would not help,
because one block can hold both events. So the client must open every leaf, or the chain must commit to something new.

| Option | Result |
|---|---|
| The client reads every leaf | Complete, and exists: it is `salvora gateway`. At 60,000 transfers/s and about 230 stored bytes each, it handles about 14 MB/s (extrapolated). |
| Each block commits to its sorted accounts | A new proof. An idle feed would need one proof of absence for each block of each shard: 160 a second with 40 shards. Not built. |
| Each account's record counts its events | A new proof, and the cheapest: one for each page. It changes the 28-byte record, the credits, the state sync and the migration. Not built. |

`TestFeedRefusesAPageThatOmitsAnEvent` is expected to fail.

Format 4 closes this: see [complete histories](../decisions/complete-histories.md).
