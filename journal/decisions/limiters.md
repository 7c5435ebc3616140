# One quota and one rate limiter

## Problem

Ten types limited what a peer or client may use, each with its own rule for shares. A fix for one of them, such as K25's, reached no other.

## Decision

| Was | Now |
|---|---|
| `Quota`, `EvictingQuota` | `bounded.Quota`. An owner is a path of keys, and eviction is a choice of the constructor. |
| `clientSlots`, `relayQuota` | A mutex around a `bounded.Quota`. The slots' reserve for first calls is its `Overdraft`. |
| `Quota.MinShare`, in the leader's queue and credit buffer | The queue trims itself, and the buffer evicts. |
| `pullLimiter` | `bounded.CostLimiter`, like `clientLimiter` and `proofBudget` before |
| State sync's refill times, the root engine's response counts, ancestry's served peers, the API's hashed buckets | `bounded.CostLimiter`, which now forgets idle owners and can share one rate among the active ones. `x/time/rate` cannot charge a cost that is known only afterwards and exceeds the burst. |
| `membershipLimiter` | `turnLimiter`, which also paces status reads. It makes callers wait, which a limiter on an event loop cannot. |
| `receiveBudget`, `connlimit.Table` | Kept. Both evict the oldest use and not the newest, because a stalled sender or an idle connection is the likely attacker. |

The common quota gave the API's slots shares by network at no further cost ([K25](../bugs/bug-k25-addresses-take-all-slots.md)).

## What no quota solves

K25 and N51 are the same fault: more identities than slots, each of which behaves like an honest user. Any rule that admits one more must end one of them, and
cannot tell which. Shares by network make identities dearer for clients, and a line shares the slots over time. Validators have no such grouping, so [N51](../bugs/bug-n51-incomplete-messages.md) protects what the receiver has asked for.

## Status polling

Measured once each: 4 validators with one thread each on 2 cores, 1,000 concurrent `GetNetworkStatus` calls at each, and 100 transfers/s.

| | Polls/s | Payments' p50 / p99 | Longest interval of root blocks, for a round of 250 ms |
|---|---|---|---|
| Before | 9,634 | 700 / 1,638 ms | 421 ms |
| 500 reads a second, in turn by client | 2,234 | 223 / 600 ms | 307 ms |

Each waiting call was a runnable goroutine ahead of the loops. A refusal costs about as much as the read, and a closed-loop poller repeats it at once, so the calls
wait instead. The earlier pause of 4.9 s did not recur. A production node also limits each client to 500 calls a second; a development network does not.
