# Size of the payment path

## Problem

In v0.1.0 each missed run had added a rule, and those rules caused the worst delays. The second design aimed for a third fewer
numeric constants and timers on the payment path.

## Method

`python3 journal/experiments/payment-path-size.py v0.1.0 546221d` counts both commits alike, without tests and `internal/lab`.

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
| client, retry | 2,926 -> 3,530 | 74 -> 70 | 4 -> 3 |
| api | 985 -> 1,176 | 24 -> 19 | 3 -> 2 |
| mempool, query, ingress, shard, shardvote, proposer, broadcast, compute, voting | 5,197 -> 6,560 | 94 -> 100 | 9 -> 10 |
| ledger, receipt | 2,387 -> 2,896 | 26 -> 28 | 0 -> 0 |
| rootchain, schedule, assignment, reputation | 3,711 -> 3,976 | 71 -> 63 | 0 -> 0 |
| simplex, rootengine, rootnode | 3,741 -> 4,949 | 65 -> 71 | 16 -> 15 |
| statesync | 2,081 -> 2,190 | 51 -> 48 | 5 -> 4 |
| transport | 1,319 -> 1,328 | 24 -> 25 | 1 -> 1 |
| Total | 22,347 -> 26,605 | 429 -> 424 | 38 -> 35 |

**The aim is missed.** It needs 286 constants and 25 timer sites, and the source grew by 19%. The replacements have about as many
constants as the mechanisms that they replaced, and the same packages gained staged credits, late outcomes and duplicate
detection. The count does not separate those additions. `statesync` and `transport` were not redesigned.

## Duplicates removed

The table includes a later pass, which removed 22 constants and 4 timer sites. One new constant, `bounded.ByteCost`, lies outside
the counted packages.

| Change | Constants | Timer sites | Effect |
|---|---|---|---|
| Reads prefer the faster half of a committee, without a cost model | 4 | | Capacity no longer ranks members within that half |
| The client shares backoff limits, a refusal limit and one discovery interval | 5 | | Steady probes every 2 s instead of 1 s |
| The catch-up poll ends a head's grace period | 1 | 1 | A fetch starts after one to two rounds instead of one. The poll runs each round instead of every 250 ms. |
| One root node tick renews the lease, reports stalls and starts due saves | 1 | 2 | A stall counts from `RootTimeout`. A save waits for the next block or tick. |
| The read deadline alone ends an idle stream | | 1 | After 60 to 70 s without data, instead of 60 s without a message |
| The root, query and archive servers share one byte cost | 2 | | Root responses get 1 MB/s instead of 1 MiB/s |
| Equal limits in the API, the follower, `statesync` and `rootchain` | 9 | | The refusal burst is 4,000 instead of 4,096 |

Simulator seeds 1 to 50 pass before and after. Simulated recovery took 1.0 s at the median in both, and at most 3.75 s before and
3.5 s after. The simulator does not run the read ranking, and its effect on latency with unequal hardware is not measured.

## Candidates kept

These were judged from the code, without a run.

| Candidate | Reason to keep it |
|---|---|
| One fetch loop for `rootnode`, `rootengine` and `statesync` | They differ in whom they may dial, and only `statesync` has parallel requests and a window. A shared loop would take those values as parameters. |
| A mover's paced replay on the catch-up poll | It would execute a round's blocks in one burst while the mover votes in another shard |
| The shard leader's two block timers on its tick | Each block would wait for up to one more tick |
| `connectionSteps` from the hash that selects relays | All followers of one relay would connect at once |
| `bounded.CostLimiter` in the `statesync` server | That server divides its rate among the active peers, which the limiter does not count |
| Dead code | `deadcode ./cmd/salvora` finds one function in the counted packages, a one-line constructor that tests use |

## Later count

The fixes for floods, slow leaders and long root runs added most of that back. At 78146f7 the totals are 27,261 lines, 436 constants and 36 timer sites.
