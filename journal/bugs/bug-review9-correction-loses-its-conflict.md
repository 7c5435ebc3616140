# A correction without a marker lost its conflict (review9-1, 2 and 3)

Found by an independent tester (a model), on real processes, in [the fix of payers8-4](bug-payers8-payouts-beside-other-files.md).
A correction stopped before its marker, and the replaced file then paid the wrong payee. The repeated correction paid the right one too, with an intact journal.
That breaks invariant 6 of [the markers](../decisions/payout-markers.md).

| Find | Cause | Fix |
|---|---|---|
| 1 | The replaced file's run succeeded, and marked the correction's entry as finished. A finished entry's `seen_index` was ignored. Named payouts had this too. | `seen_index` counts until the ledger has a later marker of that file with its final count, whether or not the entry is finished |
| 2 | The late payment finished a file without a name that had paid nothing. The repetition then began a new lineage, which did not own that payment. | The entry states the lineage, and selects it as a marker would |
| 3 | A correction that was refused for `--max-charge` or the balance stored no entry | It stores the entry as soon as it is accepted as a correction, before any wait or check of its cost |

An entry also counts for the other corrections of its lineage, so editing the refused file keeps the conflict.
A refused correction's entry does not let the same file replace one of d197c9fd without `--resume`.

I considered leaving the correction's entry unfinished. By reading, an abandoned correction would then stop every other name with one of its rows, for good.

## Tests

`correction_test.go` has each find, with and without a name where both apply, a return to an earlier file, and a correction of a file of d197c9fd. Each failed before the fix.
The seeded model missed the finds: it repeats a correction that lacks a paid row only after that correction has reported a conflict.

## Costs

- A correction that is refused for its cost leaves an unfinished entry. Another name with one of its rows stops until a command has finished the payout.
- After an abandoned correction, every later correction of that payout on that journal must keep the rows that were paid since.

## Left open

These two (unrecognized-correction) have since been [fixed](bug-unrecognized-correction.md). In both, the last command equalled a first correction of a paid payee, which `--resume` permitted.

- A file that is refused because it lacks `--resume` is not a correction, and has no entry.
- A correction without a name is edited again after the late payment has finished the replaced file. If it has no paid row, nothing connects it to that lineage.
