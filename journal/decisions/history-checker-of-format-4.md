# Orders, holds, upgrades and closing shards in the history checker

## Problem

Format 4 added four mechanisms, and a passing history check said little about them. Reading the checker against the documents showed these gaps:

| Mechanism | Gap |
|---|---|
| Orders | No load used them, and the checker took an order's transfer for one that no client had sent. |
| Holds | Reads recorded only the sum of `balance` and `held`. The 48 grace blocks were not modelled. The load voided every hold, and never tried to spend held funds. |
| Upgrades | The rule that all shards switch together had no test. The factor of 2 was not checked. |
| Committee count | Nothing required a closing shard to be empty and drained. An audit counts a pending credit as its payee's, so it cannot show one that is never applied. |

## Options for orders

A client chooses an order's anchor, and may sign several transfers for it, so the load generator does not know the signed bodies.

1. Record each signed transfer through a hook in the client. Not built: it adds a public interface for a test, and the checker would trust the client to report what it signs.
2. Record each call with its key, payments and result. The checker derives the id from the key, admits a transfer with that id and the payments of some call, and compares every result with the first execution.

I chose the second. An executed order then enters the existing checks as a transfer that its first call has sent, so `settled` and the real-time order need no second implementation.

`bench --order-chains` races three clients for each order, and one abandons its call. A quarter of the orders are unfunded, and a quarter have a racer with another amount.
After every fourth, a new `Payer` without a journal repeats a random earlier order. Only such a repetition, after the replay record is pruned, can show a second payment, so a run needs about three minutes.

## Planted errors

The package's tests plant each violation in a correct history. To test the load too, I changed one line of the product at a time, and ran 4 or 8 processes at 10 transfers/s
with two hold chains and two order chains. Measured once each at af360b58; all six were reported.

| Changed line | Load, s | Reported |
|---|---|---|
| The client treats every order as new | 200 | 11 second executions, and 11 repetitions with another outcome, among 211 orders |
| The client does not compare a repetition's payments | 20 | 15 wrong outcomes |
| Payments ignore held funds | 20 | 6 overdrafts |
| A hold has 2 grace steps instead of 4 | 70 | 4 reads with too little held |
| Execution keeps the old fee after an upgrade | 50 | 849 violations of P2 |
| A shard closes with up to 1,499 slots | 80 | The inactive shard's slot, its unapplied credit, and the audit's sum |

## Limits

- The checker reads no root blocks. An upgrade's signals, notice and epoch boundary, and a committee's seats, have only the tests of S26 and S27.
- Blocks do not show a release, so any time after the grace is accepted. A hold that is never released passes.
- The load has no vouchers and no order with a reference, a journal or a gateway.
- `IsRepeat` is not checked: two calls with one creation time can sign the same bytes, and then neither is a repeat.

## The scenario

`all-features.toml` first upgraded its 30 validators one by one. That took 150 s, because each abstains for about 5 s after its start. The later faults were then overdue: the partition
healed after 11 ms, and the load ended during the retirement. A fault now has a `delay` after the previous one, and only four validators upgrade singly.
