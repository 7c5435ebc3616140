# Independent check of format 4

An independent tester (a model) that wrote none of the code ran the unchanged programs as separate processes on 6 cores, from 7a378481 to 9184c002.
It found four faults, all in plain use or under one ordinary fault. Each is fixed, and its script then passed. All counts are measured.

## Promises

| Source | Checked in each recorded run |
|---|---|
| P1 | Each `committed` or `settled` transfer is paid in the one final chain. The archive holds the same blocks. |
| P2 | No balance is negative. Each audit sums to the supply, and lists the balances of the replay. |
| P3 | Debit indexes are consecutive. A read reflects its tokens and its client's writes, never goes back, and is within `max_age`. |
| P4, `settled` | Each credit applies once, after its debit, at the slot's owner. A settled credit is in every later balance, and can be spent. |
| P5 | All nodes report one assignment for each epoch. |
| Outcomes | A resent transfer pays once. `rejected`, `expired` and `conflict` never pay. Every transfer resolves. Only a paid one has a proof. |
| Orders, payouts | A name executes once, and each call reports that execution. A payout that exits with 0 has paid exactly its rows, and no run pays one twice. |
| Prices | Fees follow the block's version, within `max_charge`. No payee that existed costs the account price, and no account is created without it. |
| Holds | Captures stay within the amount, `max_captured`, the voucher and the payees. Nothing else spends held funds, and no hold is released early. |
| Paid requests | The captures of each hold equal the price of its served requests. |
| Gateways | Each feed, history and series of statements has the account's events exactly once. |
| Recovery | Every honest validator is ready within 60 s of the last fault, and none is penalized. |

## Method

Each validator has its own network namespace and its own tmpfs. Random faults kill, stop, pause, wipe, roll back or cut off members, leaders and committees,
kill all validators, drop packets, or kill or wipe the gateway. Some are timed to a frozen slot move. A disk fault shrinks the tmpfs of a validator,
a committee, all validators or the gateway to its usage, and restarts each process that exits.

These clients record every call and answer:

- JSON, gRPC and Go clients send overdrafts, duplicates, reused ids, spends of fresh credits, small payments to new accounts, and skew that moves slots.
- Holds race captures, a void, the payer's own spends and the expiry.
- Go and TypeScript clients repeat orders with timeouts from 300 ms, and buy requests from x402 sellers that restart.
- `salvora pay --file` runs from two directories, with kills, shuffled rows, deleted journals and full disks.
- Feeds, histories, statements and audits run throughout.

A model in Python replays the final blocks, and compares each answer with the replay. In these runs the fee starts at 1, and the account price is 100.
The checker verifies transfer signatures with the standard library, but trusts the Go client's verification of blocks and vouchers. It ignores the unverified answers of lying nodes.
It bounds the account price and the time of a release, and does not compute them exactly. Payouts, TypeScript, statements and the reads after orders were added during the earlier runs.

## Planted errors

The checker reported all 31 errors that were planted, one at a time, in the record of the first run at 73a4c7da:

| Subject | Errors |
|---|---|
| Transfers (9) | A lost block's transfers, a duplicate, a false `expired`, a false `committed`, an execution outside its window, a rejected spend of a settled credit, a wrong debit index, a wrong signature, a wrong stream event |
| Holds (7) | One capture above the amount, two that exceed it together, one above `max_captured`, one above its voucher, one to another payee, a wrong remainder, a wrong held sum |
| Orders and prices (6) | A second execution, a wrong result, an extra payout row, an extra x402 charge, a wrong fee, an account price for an existing payee |
| Reads (7) | A wrong balance, a read that goes back, a wrong audit, an event missing from a Go feed or a TypeScript feed, a repeated history event, a wrong statement |
| Validators (2) | Two assignments for one epoch, a penalty for an honest validator |

It first missed the two assignments, because the changed record was a lying node's. A planted capture must likewise be one that executed: many recorded ones never do.

## Finds

| | Fault | Runs | Found by | Fix |
|---|---|---|---|---|
| 1 | A [gateway served invalid segments](../bugs/bug-gateway-drops-witnesses.md) for blocks with a witness, so an order through it alone never ended | Each try; none with a validator's URL or an account price of 0 | Slow orders in a run without faults | 8d333bae |
| 2 | An [x402 seller without an account](../bugs/bug-merchant-7-seller-without-account-unpaid.md) served 300 requests at production prices, and got 0 of 1,500 units without an error | 2 of 2; a seller with an account got all | Reading the code | a7630cc5 |
| 3 | A [repeated order had no read tokens](../bugs/bug-clients-17-repeated-order-without-tokens.md), so its client's next read missed the payment (P3) | 2 of 2; the first payer's read waited | A recorded run | 90ed9462 |
| 4 | Once a [retired shard's blocks had expired](../bugs/bug-merchant-8-retired-shard-blocks-histories.md), a new gateway could finish no history. Deleted segments stood for the expiry. | 2 of 2; none without the retirement | Reading the code | 2cc5ab8f |

Finds 1 and 2 need an account price, which a development cluster lacks by default. Reading 13d00c7e also led to the known issue voided-conflicts.

## Recorded runs

Shapes are validators/committees. *All changes* means five joins, a live upgrade and three exits, which take the network from 2 committees to 3 and back.
A fifth is counted among the founders.

### After the four fixes

| Commit | Shape | Also | Executed transfers | Faults | Slot moves | Violations |
|---|---|---|---|---|---|---|
| 73a4c7da | 10/2 | All changes; a fifth lies, censors and forges witnesses | 57,445 | 41 | 26 | 0 |
| 73a4c7da | 8/2 | An upgrade; outages of up to 70 s | 20,252 | 16 | 0 | 0 |
| f9c61a39 | 12/1 | Migrated from a killed, loaded cluster of eb550a5; grows to 3 committees and shrinks to 2; two faults at once | 69,531 | 78 | 36 | 0 |
| f9c61a39 | 15/3 | An upgrade, `wan`, three outbound-only validators, a gateway with `--account`; a fifth equivocates, and is penalized | 88,051 | 42 | 16 | 0 |
| 14fc24f9 | 10/2 | All changes; a fifth lies, forges slot records and withholds credits | 71,188 | 42 | 27 | 0 |
| 9184c002 | 8/2 | An upgrade; outages and full disks of up to 30 s | 18,628 | 17 | 0 | 0 |

### Before them

| Commit | Shape | Also | Executed transfers | Faults | Reports |
|---|---|---|---|---|---|
| 7a378481 | 10/2 | All changes | 69,423 | 49 | None |
| 7a378481 | 10/2 | All changes; a fifth lies | 68,760 | 43 | Harness errors |
| 08318721 | 8/2 | Epochs of 30 minutes, with faults from about the end of the 8 short ones | 78,156 | 16 | A harness error |
| 0b710cba | 10/2 | All changes; a fifth lies; a gateway with `--account` | 53,576 | 51 | A harness error |
| af360b58 | 10/2 | Joins, exits and an upgrade; a fifth equivocates | 51,945 | 61 | Find 3 |
| 1100eaa0 | 12/3 | Migrated from eb550a5; epochs of 30 minutes; 23 slot moves | 168,014 | 112 | A gateway's panic on a full disk; it lost nothing, and 563ae19f addresses it |
| 63e62345 | 8/2 | Outages of up to 100 s | 11,455 | 10 | Find 3 |
| 63e62345 | 12/1 | An upgrade, growth and retirement, `wan` | 59,382 | 67 | Find 3 |
| 078ea23d | 10/2 | Frequent restarts; a fifth equivocates, and is penalized | 29,026 | 42 | Find 3 |
| a60ee560 | 10/2 | `mixed`, overloaded at 1,200 transfers/s | 145,151 | 17 | Find 3, and the timeouts under [Leads](#leads) |
| 7822c169 | 10/2 | All changes; a fifth mutates messages | 42,324 | 48 | Find 3; one `busy` without a reason |

The harness errors were mine. Transfer ids cut to 8 bytes collided among payout rows, and the driver took a lying node's statuses and tokens. Later runs have neither.

## Other checks

| Check | Result |
|---|---|
| 13 moves to a new genesis, three of them from eb550a5, with new prices and committee counts. Each follows a stop or a kill amid payouts, named payments and captures, which are then repeated, often without journals. | Every payee has its exact total |
| In two of those, `migrate` on a full disk, with more space at each of 65 failures | It names the cause, and completes once there is space |
| 250 feeds on one gateway, with rate limits of 500 requests/s | All 1,555 payments were delivered once |
| 2,000 and 3,000 feeds on one gateway | **It serves only about 300**, by its limit of 256 feeds. The others wait, and fail with `busy` at their timeout. Resumed in turn, all delivered their payments once. |

## Leads

Without a script, and seen in one run unless stated:

- TypeScript's paying `fetch` reported `insufficient funds` for an open that had only expired in an outage.
- A Go seller reported 900 units as uncollected, and `CaptureAll` failed, although its last capture had executed. That outcome was unknown until after the hold's expiry.
  330263ef changes both reports. In the last run, such a capture was logged as unknown; the first case did not recur.
- In two runs with an upgrade notice of 10 s, one open of a Go wallet allowed only the old fee, and failed.
- In the overloaded run, the `weak` validator did not answer within 1 s even 5 minutes after the last fault, and lost its seat (probably K11).
  Three of 52,673 late look-ups and one archive read timed out.
- Unthrottled validators called themselves light after a wipe, for up to about 10 s in the four cases that I read.

Not tested: power loss, wrong clocks, forks, a real expiry after 24 hours, a whole epoch of 30 minutes, an upgrade that changes the account price,
an x402 seller on a full disk, a full disk other than tmpfs, browsers, and more than 15 validators.
