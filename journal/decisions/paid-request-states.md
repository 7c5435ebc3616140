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
- The last capture cannot wait for a request for ever, and must not charge one that may fail. So a request that outlives half the margin is withheld.
- The limit of 256 requests in flight only bounded a record's size. Now the list of repeatable vouchers is bounded, and requests are not.

## When to capture, and when to refuse

| Option | Verdict |
|---|---|
| Refuse new holds while the queue is late | Rejected. Holds last an hour, so the queue shows an excess long after it was accepted. |
| A fixed number of holds | Rejected. The rate depends on the gateway's limit and on the language. |
| Earliest expiry first, with admission by the measured rate | Chosen |

Only a hold with uncaptured charges can lose money, and it needs one capture. With `n` such holds and a measured time `t` for each, a request is admitted only if `2nt` ends half a margin before its hold's expiry.
A new hold delays only those that expire after it, so that check covers them too. Captures start early once `2nt` reaches into a hold's margin. The estimate never exceeds one capture a second for each slot,
because an idle server's fast attempts say nothing about a saturated one.

Each shard has a window of attempts that halves at a failure and grows by one at a success. It keeps a stalled shard from taking all slots, and fits the attempts to a rate limit.
Overdue holds are tried from the latest expiry down: after a stall they are the most urgent, and after a long downtime the first answer shows that the rest are released.

A capture each minute is impossible with a reserve of 8 fees, unless the seller gives up a fee each minute or the buyer pays more than the price. The seller spreads the reserve instead.

A closed hold has no record in the ledger, so its absence does not show who closed it. The seller stores each attempt of the last capture, and asks for their outcomes.

## Directories

Node.js has no `flock`. Each TypeScript server listens on its own Unix socket in the directory, and then connects to the others. One fixed name would need a removal of the stale file, which two starting servers could race.
The two languages share neither a lock nor a log format, so each refuses the other's directory. One that has both, from a change of language under format 4, opens with the server's own log.
