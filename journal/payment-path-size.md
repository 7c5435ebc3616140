# Size of the payment path

## Problem

In v0.1.0 each missed run had added a rule, and those rules caused the worst delays. The second design aimed for a third fewer
numeric constants and timers on the payment path.

## Method

`python3 journal/payment-path-size.py v0.1.0 263c43c` counts both commits alike, without tests and `internal/lab`.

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
| client, retry | 2,926 -> 3,533 | 74 -> 79 | 4 -> 3 |
| api | 985 -> 1,178 | 24 -> 24 | 3 -> 3 |
| mempool, query, ingress, shard, shardvote, proposer, broadcast, compute, voting | 5,197 -> 6,436 | 94 -> 95 | 9 -> 10 |
| ledger, receipt | 2,387 -> 2,884 | 26 -> 28 | 0 -> 0 |
| rootchain, schedule, assignment, reputation | 3,711 -> 3,923 | 71 -> 63 | 0 -> 0 |
| simplex, rootengine, rootnode | 3,741 -> 4,928 | 65 -> 74 | 16 -> 17 |
| statesync | 2,081 -> 2,185 | 51 -> 51 | 5 -> 5 |
| transport | 1,319 -> 1,328 | 24 -> 25 | 1 -> 1 |
| Total | 22,347 -> 26,395 | 429 -> 439 | 38 -> 39 |

**The aim is missed.** There are 10 more constants and one more timer site, and the source grew by 18%. Only the root state
machine's row, which lost its leader filters and credit windows, has clearly fewer constants. Root consensus gained nine.
Elsewhere the replacements have about as many as
the mechanisms that they replaced, and the same packages gained staged credits, late outcomes and duplicate detection. The count
does not separate those additions. `statesync` and `transport` were not redesigned.
