# K5: a second body with a used id paid (partly open)

Known from the journal.

## Symptom

A second body, signed while the first was valid, was only `refused`. Resent as the manual advised, it paid once the first
outcome was pruned (`reused-id-pays-twice.py`).

## Cause

An outcome stayed for 60 s after its `valid_until`, but a body can be valid for 120 s, and a refusal left no record.

## Fix

1. An outcome stays for `MaxValidity` plus 1 s. Every body that was admissible at any time up to the first body's `valid_until`
   gets a proven `conflict`, and expires before the outcome is pruned. That alone only moved the boundary: a body signed 1 s
   later was refused and then paid.
2. A block admits such a later body with the new result *conflict*. It pays the fee, and the replay record takes its
   `valid_until`, so it expires first. The leaf in the outcome tree is that record, so the rules of `TransferProof` stay as they were.
   The newer record supersedes the older one, which each pruning deletes no later. A slot import accepts such a record.
3. A body that no block can admit while its id is in use is refused with `do not resend`, and the manual says so.
4. A *dated* id holds a time and a 5-byte marker, and is valid only with a `valid_until` in the 121 s from that time. All its bodies therefore fall
   under rule 1, for ever and without memory. Both clients, and so `pay` and payouts, create only such ids.

The conflict costs a fee, because a payer could otherwise renew all its entries for ever, and fill blocks for free.

## What cannot be fixed

A body with an undated id that reaches its first block after the record is pruned still pays. One that reaches no block is then `expired`, not `conflict`
([payer-8](bug-payer-8-conflict-becomes-expired.md)).

b671b9f made three promises that cannot all hold:

1. "A payer and id have at most one outcome" (S7). Its API page took that back for this case: a later body "can execute, as a separate payment, once that outcome is pruned".
2. Disk and memory use level off.
3. Any fresh random id is valid: "Use a fresh random `id` for each new transfer".

Take two histories in which a payer has used different sets of n ids, and an id that is only in the first set. By 1 and 3, a new body with that id must be
refused after the first history and paid after the second. So the network must store something different for each of the C(2^128, n) sets. That takes over
64 bits for each transfer ever made, or 41 GB a day at 60,000/s without end, which contradicts 2. Each way out gives up one promise (all figures computed):

| Option | Gives up | Result |
|---|---|---|
| Keep every id, in memory or on disk | 2 | Every mover also downloads its shard's share |
| A filter, or shorter keys | 2 and 3 | 19 GB a day to refuse only one fresh id in 10^9, and 4 GB a day for one in 100. A filter of fixed size ends by refusing all |
| An accumulator | 2 and 3 | Whoever makes the proofs stores the set, and released programs attach no proof |
| Keep ids for longer, or each account's last few | 1 | It moves the boundary again, and enlarges the state that [K13](bug-k13-overload-growth.md) already finds too large |
| Let the entry node search the archive | 1 | It covers 24 hours, reads a day of blocks for each transfer, and binds no other node |
| Require dated or increasing ids | 3 | It closes K5, but refuses every transfer of each program that follows the released protocol page, to protect those that ignore its rule against reuse |

The ledger therefore lets each payer choose: a dated id keeps 1 and 2, and any other id keeps 2 and 3. Every case that still pays twice did so on b671b9f, as
its API page said. Resending the same bytes never pays twice, with any id.
The clients cannot refuse more: neither takes an id from its caller, and a client cannot know which ids another process has used.

A `valid_until` that is too far ahead is the same case, because recording it would let a payer choose the lifetime of an entry.
A body whose fee is not covered could be recorded only for free.

## Cost

Computed, not measured: with the default validity an entry lives 151 s instead of 90 s, plus a sweep. The replay table grows by up to
two thirds, and its bound from about 6.5 to 8.5 million entries. A slot reaches the 1 MiB limit for moves at a rate up to two
fifths lower. A feed lists a recorded conflict as a rejection with its fee.

A dated id has 56 random bits instead of 128. A payer of 1,500 transfers/s gets a `conflict` by chance once in 2,000 years.
One fully random id in 2^40 ends with the marker, and is refused as invalid.

## Tests

`TestS7DatedIDNeverPaysAgain`, `TestS7IDOfANewTransferCannotBeSignedForALaterTime`, `TestS7BodyThatMeetsTheOutcomeOfItsIDNeverPays`, `TestS7ConflictPaysOnlyItsFeeAndKeepsTheFirstOutcome`,
`TestS7ConflictDuringASlotMoveReachesTheDestination`, `TestMergeOfSupersededEntriesReportsNoLoad` and
`TestS7BodyThatOutlivesTheOtherOutcomeIsRecordedAsAConflict`. `TestIDReusedAfterPruningHasOneOutcome` and `TestConflictOfAnUndatedIDNeverBecomesExpired` are expected to fail.
[Changed tests](../experiments/changed-tests.md) lists those that wait longer for pruning.

A body that is signed after the first has expired, and resent until it expires too, paid on the released programs and is now a `conflict`.
The reproductions of K8, N25, N27 and N57 waited a fixed time for pruning, which no longer suffices. They now wait until the state has pruned
the outcome, and each still shows its bug on the released programs.
