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

A body with an undated id that reaches its first block after the record is pruned still pays. To refuse it, and no fresh id, the state must tell
the used ids of a payer from all others. Released clients choose 128 random bits, and there are C(2^128, n) sets of n ids, so that takes
over 64 bits for each transfer ever made: 41 GB a day at 60,000/s, without end, against the promise that memory levels off. A
filter with less memory refuses fresh ids, more with every day. An accumulator only moves the set to whoever makes the proofs.
So one outcome for each id, bounded state and freely chosen ids cannot all hold. Dated ids give up the third. Requiring them would close K5, but would
refuse every transfer of each program that signs as the released protocol page says, to protect those that ignore its rule against reuse.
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
`TestS7BodyThatOutlivesTheOtherOutcomeIsRecordedAsAConflict`. `TestIDReusedAfterPruningHasOneOutcome` is expected to fail.
[Changed tests](changed-tests.md) lists those that wait longer for pruning.

A body that is signed after the first has expired, and resent until it expires too, paid on the released programs and is now a `conflict`.
The reproductions of K8, N25, N27 and N57 waited a fixed time for pruning, which no longer suffices. They now wait until the state has pruned
the outcome, and each still shows its bug on the released programs.
