# Complete histories: two account proofs and the events between them

## Problem

A gateway could omit an event from a verified feed ([K7](../bugs/bug-k7-gateway-omits-events.md)). The comparison of format 3 kept intervals for the
balance, because no client could tell which events a balance included. It missed amounts that cancel, omissions before the first balance, and anything smaller
than the traffic during a sample. It also reported an omission only after later cursors had been stored.

## Which events does a proof count?

With a debit count in the account, the sums prove completeness, provided that the set of counted events is exact at both ends. A set that is too large at
the end, or too small at the start, lets a gateway show a real event in place of an omitted one.

| Option | Result |
|---|---|
| A credit counter too | A block merges a payee's credits, so each credit would carry a count. The sums make it unnecessary. |
| The sources' heads and stream positions | The first design. Every check needs the heads at the proof's root height, and after a move a counted credit looks uncovered. |
| The stream position, the block's root height, and the slot version since which the owner has the slot | **Chosen.** One balance proof suffices. It costs 8 bytes in each of 4,096 slot records. |

The model (`protocol/coverage_test.go`) runs the product's rule on all 350,305 runs of 6 steps in 3 shards, and 38 million subsets of events. It accepts exactly the complete
sets. Each of 8 mutations accepts a wrong one. They include the head's slot version in place of `owned_since`, which fails after an aborted move.

**A wrong guess.** The first model had two shards, and passed without `owned_since`, so the field seemed unnecessary. A move drains both streams between its two shards. The
counterexample needs a third shard, whose stream to the new owner still holds a credit for someone else.

A missing opening proof needs no special rule. Assume 0: a real opening balance is then one more missing credit. Accounts that are newer than the genesis thus need no genesis state.

## When does a feed deliver?

| Option | Result |
|---|---|
| At once, with running sums in the cursor | The lowest latency. But the cursor has passed the omitted event when the sums fail, and nothing says which event it was. Recovery needs a consumer that deduplicates. |
| At once, with a durable cursor that lags | Breaks the documented rule "store the cursor with the effects". |
| After the proof | **Chosen.** The rule stays. A credit appears when it is settled, and each batch of events costs one balance read. |

The stream's offsets come from the gateway, so they never enter a durable cursor: one false offset would make every honest gateway look incomplete. The cursor holds the coverage,
and the gateway finds its heights by binary search. As a side effect, pruned blocks matter only if the sums fall short, so an idle cursor no longer expires.

Only the present is provable, so a backlog has one proof, at its end. Beyond 100 pages the client keeps only a cursor for every 100 pages. The final proof makes those cursors proved too,
and a second read checks each part against them. That bounds the memory, and doubles the time.

The feed reads balances in a session of its own. In the client's session, the token of one unsettled credit from a stalled committee would block every later read.

## Cursors without a balance

`GetFeedCursor` names no account, and programs use it. The first version proved such a feed from the genesis. An existing test refuted that: one earlier payment in a block that the gateway
lacks blocked the feed, and so would every account that is older than the retention. The feed now reads whole blocks from the cursor to the heads, which is complete by construction, and then switches.

A history runs newest first, so only its last page can prove it. Its cursors carry the remaining totals, which makes separate `history` commands one check. Proving each page would read
the whole history for each. A feed never trusts those totals, because the gateway that omitted an event from the history could omit it again.

The cursor's text first ended with a timestamp, and a test of every prefix showed that a truncated one still parsed. It now ends with a field of fixed size.

## TypeScript

A balance proof for each batch doubled the signatures of a feed that already fell behind a busy account (N58). Root headers now commit to their ancestors, so the feed verifies one signature
for a new tip, and proves all other root blocks by hashes. With 100 payments/s from 16 shards, it had all 4,000 events within 10 s of the last, for 15.5 s of CPU (measured, one run).

## Debits by index

A new key maps a payer and a debit index to its transfer group. A flag in the existing index would cost no key, but a request would scan all of a merchant's credits. Responses hold
whole groups, so 8 consecutive debits share one proof.

## On real processes

`TestNoOmissionIsAcceptedAcrossSlotMoves -full-omissions` moves an account's slot away and back, with 7 events: credits sent together, a debit that cancels one, a self-payment and a
rejection. Through a proxy as their only node, `watch`, `history`, `statement` and the TypeScript feed refused each of the 127 subsets, and accepted the whole (one run, 531 s). The default size passed 20 of 20 runs.
Three earlier runs never reached the reads, because the slot did not move back: its cooldown does not scale with `--round`, and a slot that is loaded meanwhile probably grows too large to move.

With three pauses of 2 s under 100 transfers/s, the dashboard's samples were 31-167/s on eb550a5, and are 98-101/s now that they count by block time.

## Cost

Measured on 4 cores that also ran 8 validators, the gateway and the load: 2 committees, 250 ms rounds, from signing to the feed's page. Three alternating runs each, and one at 4,000/s.

| Payments to the account | eb550a5, p50 / p99, ms | Now, p50 / p99, ms |
|---|---|---|
| 2/s | 279-337 / 399-451 | 294-298 / 394-459 |
| 150/s | 317-339 / 485-521 | 344-398 / 544-609 |
| 4,000/s | 356 / 561 | 384 / 589 |

| 120,000 events, one run | eb550a5 | Now |
|---|---|---|
| `watch --cursor genesis` | 4.7 s | 8.9 s, because it reads twice |
| First page of `history` | 0.09 s | 0.08 s |
| `statement` | | 8.6 s, 138 MiB |
| `ReadDebits` | | 0.87 s |

`BenchmarkAppendBlocks` (measured, three alternating runs on busy cores) stores 109,000-117,000 transfers/s and writes 817-869 bytes for each, against 124,000-213,000 and 663-693.
Most of that is the debit key. It adds about 40 stored bytes to a transfer's 230 (extrapolated from its size).

An idle feed reads one balance a second, where it made three reads in 6 s. A feed now ends after 60 s without a proof, as in a halt, where it used to wait.

## Limits

- A statement or a feed needs every event from its cursor to the present. No node proves a past balance.
- A history is complete as of its first page's proof. It shows a committed credit that is not yet settled, but cannot notice its omission.
- A statement waits for every shard to pass the end of its period, so a stalled committee limits `--to`.
