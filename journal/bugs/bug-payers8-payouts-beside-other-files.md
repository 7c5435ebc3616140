# Payouts paid twice beside unrelated files and rows of d197c9fd (payers8-1, 2, 4 and 5)

Found by an independent tester (a model), on real processes. The invariants are those of [the markers](../decisions/payout-markers.md).

| Find | Symptom | Invariant | Cause | Fix |
|---|---|---|---|---|
| 1 | An unrelated file replaced a payout whose only paid rows were of d197c9fd. A new name paid those again. | 4 | "Has paid nothing" looked only at rows after a marker, in `inferLineage` and `isSuperseded` | One predicate, `hasPaidRows`, counts both kinds |
| 2 | Last month's entry for an equal file disabled the wait for an active payout. Two names paid its pending row. | 5 | Any entry with the rows' hash counted, also one that `checkOtherVersions` skips | The entry must have that payout's name, be unfinished and have its rows. A replaced file with pending transfers needs one too. |
| 4 | A correction had a conflict while it waited for another file. Its repetition paid the right payee beside the wrong one. | 6, which is new | Only the correction's marker stated what it had read | It commits the marker before it reports the conflict. Its journal entry covers a run that stops earlier. |
| 5 | An unrelated row of d197c9fd finished a stalled file. Its correction skipped the wait, and both payees were paid. | 1 and 2 | A marker stated only the number of rows | It also states their checksum. A finished file owns no later row, and `--resume` of a file that the journal has from d197c9fd joins no unfinished lineage that began with a marker. |

The checksum takes 2 of the 9 bytes of the rows' hash. No release has written a marker. Other rows have the same checksum with a probability of 1 in 65,536 (computed).

## Why the seeded test missed them

Its payouts of d197c9fd all stopped before the first marker, and seldom stalled again. No run had an unrelated file at a used path or with `--resume`, or only the unpaid rows under another name.
No journal had an earlier month, and no correction was repeated after its conflict.

`TestS7PayoutsBesideUnrelatedAndUnmarkedFilesPayEachInvoiceOnce` adds all of these to the model. With one fix removed at a time, these numbers of 1,000 seeds fail (simulated):

| Find | 1 | 2 | 4 | 5 |
|---|---|---|---|---|
| Failed seeds | 3 | 22 | 1 | 43 |

The default 100 seeds thus miss finds 1 and 4. `mixed_test.go` has a direct test of each find and its variants, which fails without the fix.

## Costs

- A conflict that arises before the correction's marker now costs that marker's fee, and its wait for the other file.
- A payout with an unrelated row of d197c9fd among its own stays unfinished in the ledger, until a repetition commits one more marker.

## Still open

Two variants need the journal, because the ledger is the same as in a case that must pay. The decision file has the reasons.

| Id | Test, expected to fail |
|---|---|
| two-releases-without-a-name | `TestUnmarkedFileReplacesNoUnfinishedLineage` |
| correction-before-its-marker | `TestPaymentAfterACorrectionStopsIsAConflictWithoutAJournal` |

Both tests now pass, and [narrower cases](bug-unrecognized-correction.md#still-open) keep the ids.
