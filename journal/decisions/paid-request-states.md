# The states of a paid request and of its hold

[docs/paid-requests.md](../../docs/paid-requests.md#when-a-request-is-charged) has the states. This page has the reasons. It replaces the row on kills in [paid-requests.md](paid-requests.md).

## Problem

Independent testers (models) found over a dozen faults in format 4's x402 packages. Most had one of two causes. A seller charged a request when it accepted the voucher, and each way of failing needed its own refund.
And nothing related the work that a seller accepted to the captures that it could make.

## When to charge

| Option | Verdict |
|---|---|
| Charge at the voucher, and refund at the next start | Rejected. Each missed refund is a charge, and a full disk misses all. It remains only as the way to read format 4's records. |
| Charge after the response | Rejected. A kill makes served requests free, and a failed write cannot withhold them. |
| Sync the charge before the response | Rejected without a build. Each request would wait for a second `fsync`, and a kill during it would charge a request without a response. Kills are more common than power losses. |
| Write the charge just before the first byte, and sync it with the next voucher or within a second | Chosen. A missed step now leaves a request free. The price is that a power loss can drop the last second's charges, which format 4 kept. |

No order makes a disk write and a socket write atomic. A kill between them charges a response that never left, as a lost packet does. The charge therefore stays marked as repeatable until the response ends,
and the buyer's repetition is free. The voucher of an interrupted request is repeatable too, at its normal price, or the buyer would count that price as spent for the rest of the hold.

- The first byte counts, not the status: `writeHead(200)` followed by a stream that fails sends nothing. Go keeps up to 4 KiB back, as `net/http` would.
- A success after the client has gone is charged. Otherwise a buyer could get any side effect free by closing its connection.
- In Go, a disconnect does not cancel a handler before its charge. A return without a status would be ambiguous, and a reverse proxy would answer 502 for work that its upstream has done.
- The buyer controls when a body ends, so a body must end a quarter of the margin before the last capture. Aborting it at that capture would leave the handler no time.
- The last capture cannot wait for a request for ever, and must not charge one that may fail. So a request that outlives half the margin is withheld.
- The limit of 256 requests in flight only bounded a record's size. Now the list of repeatable vouchers is bounded, and requests are not.

## When to capture, and when to refuse

| Option | Verdict |
|---|---|
| Refuse new holds while the queue is late | Rejected. Holds last an hour, so the queue shows an excess long after it was accepted. |
| A fixed number of holds | Rejected. The rate depends on the gateway's limit and on the language. |
| Earliest expiry first, with admission by the measured rate | Chosen |

Only a hold with uncaptured charges can lose money, and it needs one capture. With `n` such holds and a measured time `t` for each, a request is admitted only if `2nt` ends half a margin before its hold's expiry.
A new hold delays only those that expire after it, so that check covers them too. Captures start early once `2nt` reaches into a hold's margin. The estimate never exceeds 256 captures a second in Go or 43 in TypeScript,
because an idle server's fast attempts say nothing about a saturated one.

Each shard has a window of attempts that halves at a failure and grows by one at a success. It keeps a stalled shard from taking all slots, and fits the attempts to a rate limit.
Overdue holds are tried from the latest expiry down: after a stall they are the most urgent, and after a long downtime the first answer shows that the rest are released.

A capture each minute is impossible with a reserve of 8 fees, unless the seller gives up a fee each minute or the buyer pays more than the price. The seller spreads the reserve instead.

A closed hold has no record in the ledger, so its absence does not show who closed it. The seller stores each attempt of the last capture, and asks for their outcomes.

## Directories

Node.js has no `flock`. Each TypeScript server listens on its own Unix socket in the directory, and then connects to the others. One fixed name would need a removal of the stale file, which two starting servers could race.
The two languages share neither a lock nor a log format, so each refuses the other's directory. One that has both, from a change of language under format 4, opens with the server's own log.

## Measurements

All are measured on 4 cores that also ran 4 validators, a gateway and the buyer, on a busy machine.

**20,000 holds** of an hour, with one request each, default settings, a gateway that allows 500 requests/s, three kills of the seller and a stall of 25 s. Each row is one run, from before the last form of the wait below.

| Seller | Responses | Collected | Time | `CaptureAll` |
|---|---|---|---|---|
| Go | 20,000 | 20,000 | 282 s | Succeeded |
| TypeScript | 19,955 | 19,956 | 1,377 s | Succeeded |

**TypeScript missed exactness by one request.** Its thread was saturated, and 43 requests reached the buyer's timeout of 30 s. Presumably one response began as its buyer left, which the rule charges; that was not traced.
A profile shows half of the thread in the BLS check of each root block, and 14% in Ed25519. Starting reads in groups, so that they share a root block, raised its captures from 26 to 33 a second.

**The wait of new holds** was tried in three forms against a buyer that opens 4,000 holds of 31 s as fast as it can, with a TypeScript seller. Without a wait, it served 1,935, because each refusal had cost a read.
A wait of up to 5 s while urgent captures lacked a slot served 3,113, but 1,707 on loaded cores with half the slots. The chosen one waits, in the order of arrival, until the hold would be admitted. It served 3,409 and 3,395 with two runs sharing the cores, and collected all of them.

**Requests a second**, with format 4's seller and this one alternately, and a Go buyer of the same version:

| Seller | Load | Format 4 | Now |
|---|---|---|---|
| Go | One at a time | 1,240, 1,003, 906 | 1,081, 976, 777 |
| Go | 64 holds at once | 6,978, 7,517, 5,378 | 5,952, 6,187, 6,191 |
| Go | 64 at once on one hold | 1,298, 1,439, 1,427 | 1,312, 1,545, 1,531 |
| TypeScript | One at a time | 599, 644, 482 | 580, 527, 545 |
| TypeScript | 64 holds at once | 2,826, 2,618, 2,790 | 2,323, 2,332, 2,521 |
| TypeScript | 64 at once on one hold | 1,169, 1,203, 1,161 | 814, 866, 751 |

The third record of each request costs 10-16% at the median with many holds, and TypeScript 30% on one busy hold, whose records list each request in flight.
