# Size of the payment path

## Problem

In v0.1.0 each missed run had added a rule, and those rules caused the worst delays. The second design aimed for a third fewer
numeric constants and timers on the payment path.

## Method

`python3 journal/payment-path-size.py v0.1.0 686c06f` counts both commits alike, without tests and `internal/lab`.

| Count | Definition |
|---|---|
| Lines | Go lines that are neither empty nor comments |
| Numeric constants | Named constants whose value is no string, boolean or `iota`. Derived values and format limits count. Inline literals and genesis parameters do not. |
| Timer sites | Calls of a loop's `After`, `host.Repeat`, `startTimer`, and the timers of package `time`. Context deadlines and deadlines that a tick polls do not count. |

Each row holds old packages together with those that their code moved to. An earlier count, of 371 constants and 40 timer sites in
ten packages, recorded neither its packages nor its method, so it is not comparable.

## Result

| Packages | Lines | Numeric constants | Timer sites |
|---|---|---|---|
| client, retry | 2,926 -> 3,531 | 74 -> 79 | 4 -> 3 |
| api | 985 -> 1,170 | 24 -> 24 | 3 -> 3 |
| mempool, query, ingress, shard, shardvote, proposer, broadcast, compute, voting | 5,197 -> 6,284 | 94 -> 94 | 9 -> 10 |
| ledger, receipt | 2,387 -> 2,884 | 26 -> 28 | 0 -> 0 |
| rootchain, schedule, assignment, reputation | 3,711 -> 3,880 | 71 -> 61 | 0 -> 0 |
| simplex, rootengine, rootnode | 3,741 -> 4,710 | 65 -> 67 | 16 -> 16 |
| statesync | 2,081 -> 2,185 | 51 -> 51 | 5 -> 5 |
| transport | 1,319 -> 1,331 | 24 -> 24 | 1 -> 1 |
| Total | 22,347 -> 25,975 | 429 -> 428 | 38 -> 38 |

**The aim is missed.** Constants and timer sites are nearly unchanged, and the source grew by about 15%. Only the root state
machine's row, which lost its leader filters and credit windows, has clearly fewer constants. Elsewhere the replacements have about as many as
the mechanisms that they replaced, and the same packages gained staged credits, late outcomes and duplicate detection. The count
does not separate those additions. `statesync` and `transport` were not redesigned.
