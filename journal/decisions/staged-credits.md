# Staged credits, confirmed by the root

## Problem

A payment passed through the root twice in series: once for the debit, and once for the block that applied the credit. One pass
takes about 0.8 s under `wan`, so the median was 1.6-2.0 s at any load. [Early credits](early-credits.md) removed the second pass,
but made the destination's block invalid unless the source's became final. One cheating leader could then stall every shard.

Staging makes the credit conditional instead. The source's leader pushes each batch when it builds the block. The destination
stores it in an inbox in its committed state, with a *claim*: the source block's term, height and outbox root. The credit counts
once both headers are recorded. The open question was who compares the claim with the source's header.

## Options

| Who compares | Cost at 40 shards and 8 blocks/s | Built |
|---|---|---|
| Each client | A Merkle path for each pair of blocks must travel from the destination's leader through the source's leader to every entry node: about 19 Mbit/s from a leader with 25 members (estimated). A cheating leader can withhold it. The root must commit to old source headers for as long as any destination stalls. | no |
| The root, with claims in the header | 1.4 kB per header, or 112 kB per root block (computed) | no |
| The root, with a salted 10-byte tag per source | 470 bytes per header (computed), and 80-bit security | no |
| The root, with one hash in the header | The root rebuilds the hash's preimage from headers that it has recorded, so a claim takes one byte. Only a claim that is not yet recorded is sent in full. | yes |

With the last option no new proof travels. Each leaf of `headers_root` carries the head's confirmed count for each source, so the
head proofs that clients already follow prove `settled`.

## Changes to the planned rules

- **S21.** The plan kept old source headers in the root state. The root now decides each claim itself and stores one position per
  stream. A destination applies every entry below that position, however long it has stalled. If the root forgets a header before
  the claim arrives, it never confirms that claim. No client can have seen the credit as settled, so the entry may be dropped, and a
  delivery brings the batch again. For the same reason the root may forget an undecided claim, and a block claims only its last batch of each source.
- **S22.** An entry's status is a comparison of its position with the head's confirmed count. The same leaf lists the slots that have left
  the head's shard, which proves the owner. The state commits to the staged credits in buckets of about 16 by payee, so one bucket holds
  all of an account's entries. The whole inbox would be about 45 kB per read (computed).
- **S24.** The plan stopped staging during a slot freeze. That is not needed. A move waits for applied cursors, so the old owner has
  applied every true entry for the slot. The new owner applies an entry only at a root height that shows the source block, which
  is after the move. The model includes both directions.
- **S23** ignores fees and account prices: a transfer waits if its balance plus its staged credits reaches its amounts. That defers a few
  more rejections, and does not depend on pricing rules.
- **S18** gained two clauses. A staged delivery has no later batches, or a confirmation would cover credits that the inbox lacks. No batch is
  empty: its entry would end at a settled position, and would be applied with a false digest. The first draft of the code allowed that.

## Checks

`internal/lab/creditmodel` searches all 2.0 million states of one stream with three source heights, two terms, two batches, a
root that retains one header, and a slot that arrives or leaves. Both leaders cheat. Omitting any one of 19 clauses breaks the expected invariant.
One wrong guess: keeping the entries after a mismatched delivery forges nothing, because their claims can never be confirmed. It
only breaks snapshots, which rebuild the digests from the stream.

The same package takes random steps of the model on the product's ledger, root chain and proofs. Of 16 clauses removed from the product by
hand, the tests first caught 14. The two survivors were both in S20, and now have a test.

On 32 real processes, with 7 attackers that push and stage invented credits, the history checker first reported a forged credit. The audit was
right and the checker wrong: it cannot see the inbox from before a run, and missed that a delivery had cleared it.

## Gain by itself

Commit 12108d6 against its parent, which has the same 125 ms blocks. All runs use `retail` and `wan`, and every transfer settled. Times are in
seconds, before and after.

| Run | `committed` p50 | `settled` p50 | `settled` p99 | Worst committee's p99 |
|---|---|---|---|---|
| Simulated, 4 x 25, `mixed`, 6,000/s, 20 s | 0.87, 0.86 | 1.60, 1.04 | 2.18, 1.32 | 2.26, 1.33 |
| Simulated, 40 x 25, `mixed`, 60,000/s, 10 s | 1.02, 1.04 | 1.99, 1.22 | 2.39, 1.58 | 2.51, 1.76 |
| The same with 500 ms rounds | 1.28, 1.18 | 2.40, 1.65 | 5.72, 2.23 | 8.28, 2.75 |

Measured on one 32-core machine, in three alternating runs of 25 s:

| Run | `settled` p50 before | After | `settled` p99 before | After |
|---|---|---|---|---|
| 10 x 10, 15,000/s | 1.89, 1.84, 1.82 | 1.17, 1.19, 1.22 | 2.32, 2.26, 2.37 | 1.54, 1.50, 1.57 |
| 40 x 4, 20,000/s, which nearly saturates the machine | 3.63, 3.29, 3.05 | 1.96, 1.88, 1.90 | 6.95, 4.78, 5.35 | 2.69, 3.14, 2.86 |

`settled` now follows `committed` by about 0.18 s: one hop, half a block interval, and the later of two headers. The rest is the first pass.

## Costs

| Cost at 40 shards | Before | After |
|---|---|---|
| A voter's work on a block with 5 credits from each source (measured, `BenchmarkVerifyCredits`) | 0.35-0.37 ms | 0.53-0.63 ms |
| Its payload | 14.3 kB | 15.7 kB |
| Applying a root block with 80 headers (measured, `BenchmarkApplyClaims`) | 0.44-0.47 ms | 0.89-0.95 ms |
| Root bytes that the median follower receives (simulated) | 68 kB/s | 80 kB/s |

That is about 0.004 cores per validator. Total CPU time in the measured runs at 40 x 4 did not change: 1,025-1,066 s before and 1,007-1,042 s after.

## Cheating leaders

Members cannot see pushes, so a leader that pushes or stages false batches keeps its term. It only sends its own streams back to two passes,
since the fixes of the [independent review](../experiments/staged-credits-review.md).
Simulated at 10 x 15 and 3,000/s with 20% attackers, p99 was 1.98 s with `push-false-credits` and 1.61 s with `stage-false-credits`.

A source that withholds pushes forces a pull in every round, and members vote out a leader that leaves a final credit unapplied. With two
random peers per pull, of which 30% cheat or lag, two rounds in a row fail 0.8% of the time (computed). Eight such sources would depose an
honest leader every few seconds. A pull therefore asks up to six reachable members.
