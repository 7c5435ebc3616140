# Paid requests

## Problem

The example waited for finality and checked a proof on each side: 446 ms at the median, and a transfer for each request.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Concurrent requests reorder their vouchers | One request at a time limits an agent to one per round trip. A window of unseen vouchers lets a reordered one buy. A rising amount alone makes each retry raise the client's exposure. | A voucher has a sequence that the ledger ignores. The server refuses a lower one, and the client signs the same total again. |
| What the server captures | The voucher's amount would charge for refused and failed requests | The sum of the served prices. The voucher only bounds it. |
| A capture's outcome is lost | A stored transfer for each hold | `max_captured` names the total that it reaches, so of two attempts at most one executes |
| A kill between the charge and the response | Charging after the response loses served requests. Charging before it bills a repetition twice. | The charge is synced first, and a later unsynced record marks it served. After a restart, an unmarked voucher buys one repetition. |
| An agent restarts | A state file | Sequences start at the clock. The server returns the last voucher, and the client believes only its own signature. |

A closed hold keeps its record until its expiry. Otherwise a lagging node could prove it open to a restarted server.

The first Go store let each request take the log's mutex and sync. A served request's last record then waited for another's fsync, and delayed the response. One goroutine now writes batches.
In TypeScript, WebCrypto signs and verifies the vouchers. OpenSSL's rule is stricter than ZIP-215, so the ledger accepts whatever it does.

## Defects that an independent tester (a model) found

| Defect | Fix |
|---|---|
| A capture included a request in flight, so the seller kept the price of a later 502 | A capture omits them. The review also showed that a client could keep a request open to delay the last capture until the expiry; it now waits for half the margin. |
| `net/http` repeats a GET after a broken connection. The client took the refusal of the repetition as "not charged", and each later voucher was too low. | The client adds what a refused voucher lacked, as far as its own signature shows it |
| After a restart, one of several concurrent vouchers covered the earlier process's charges by chance, with the same result | The same |

## What a dishonest server gets

Those two fixes believed a refusal, within a budget of the requests' prices, so a server could take twice each price. A review found two more ways, both larger:
it could refuse a voucher as `unusable_hold` or change its payee, and get one for each of the client's holds; and Go's `http.Client` paid again for each of 10 redirects.

The budget and the corrections are gone. A voucher's amount is now the sum of the prices of the caller's requests that are in flight or may have been charged, and a request signs for one hold.
Two honest cases needed the corrections:

| Case | Now |
|---|---|
| A restarted agent does not know its hold's charges, or that the hold is closed | A probe with the amount 0 costs one round trip for each hold and process. It cannot be accepted by chance. |
| A proxy repeats a served request | The caller gets the 402, and has paid once. Before, it was served and charged twice. |

Clients leave a hold a tenth of the margin before the server does, or each change of holds could fail the requests in flight.
`TestDishonestServerGetsAtMostThePriceOfEachRequest` and `dishonestserver.test.js` give random answers, and sum the highest vouchers.

## Results

100 agents each send 20 requests a second, on 3 cores shared with 16 validators, on a busy machine. Each row is one run of `TestS30PaidRequestsSurviveAServerKillAndAStalledCommittee`
(`-paid-agents 100 -paid-phase 5s`) or `holds.test.js` (`PAID_AGENTS=100 PAID_PHASE_MS=5000`).

| Server and agents | Free p50 / p99, ms | Paid p50 / p99, ms | Paid requests | Transfers |
|---|---|---|---|---|
| Go | 0.3 / 5.3 | 2.5 / 44 | 38,544 | 300 |
| Go, all files in tmpfs | 0.3 / 5.6 | 0.6 / 23 | 38,294 | 300 |
| TypeScript | 2.9 / 40 | 49 / 106 | 39,291 | 200 |

Each served request was paid exactly once, through kills of the server and a stalled committee. **The aim of 5 ms more at p99 is missed**, and no run had a quiet machine.
TypeScript, with all agents in one process, was saturated at about 1,700 requests a second.

## Why the aims are missed

Later runs used programs outside the checkout, with the npm package from the git URL and the Go module from an exported copy. The server had one core, and 100 agents one or two others.
4 validators had a fee and an account price. Free and paid phases of 3 s alternated, at load averages of 35-95 on 32 cores.

| Server | Pairs | Free p99, ms | Paid p50, ms | Paid p99, ms | Added at p99, ms |
|---|---|---|---|---|---|
| Go | 11 | 2.4-6.4 | 1.1-2.8 | 7.0-37 | 2.5-33, median 7.5 |
| Go, vouchers in tmpfs | 5 | 0.8-5.1 | 0.4-0.6 | 1.3-6.9 | 0.2-2.5 |
| TypeScript, agents in two processes | 12 | 3-38 | 2-11 | 44-71 | 28-49 |

With a stalled committee and two kills, 48,100 requests in Go and 39,776 in TypeScript were each paid exactly once, by 200 transfers each.

**Go waits for the disk.** Signatures, headers and locks add at most 2.5 ms. A bare `fsync` of 900 bytes on this shared disk had a p99 of 3-7 ms, and a request can wait for two: the running one and its own.
Overwriting a preallocated file with `fdatasync` had 1.3-7.3 ms, which is no reliable gain. Serving before the sync would meet the aim, but a power loss would then leave served requests unpaid, so it was not built.

**TypeScript lacks CPU time**, and tmpfs does not help it. A paid request costs the server about 0.4 ms, so 2,000 a second nearly fill its one thread, and each pause leaves a queue.
The agents' garbage collections take up to 24 ms, with or without payments. A synchronous check of the signature takes 77 µs instead of WebCrypto's 103, and is now used; it left the p99 where it was.
No phase was long enough to include the captures of each minute, whose proofs cost the same thread tens of milliseconds.
