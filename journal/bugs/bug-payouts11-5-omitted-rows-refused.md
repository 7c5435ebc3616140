# Files that only omit paid rows were refused

Found by an independent tester (a model). [The rule that a correction lists every paid row](bug-unrecognized-correction.md) caused it; d197c9fd accepts all three files.

**Symptom.** `--resume` stopped with a conflict and asked for `--new`, against the docs. No money was lost.

| File | Cause | Fix |
|---|---|---|
| It omits a paid row of a correction that had dropped another with `--new` | The hash that identifies the earlier file included the dropped row | The file is also compared with the latest marker that permits rows. Payments from before that marker count only if the journal lists them for its file. |
| It has no name, omits a paid row, and has no unpaid row | It might be an unrelated file of d197c9fd, whose marker would finish the lineage | It is a correction if the journal lists one of its rows for the lineage's current file |
| It omits paid rows of a named payout of d197c9fd, on another machine | No marker or journal entry has the earlier hash | None. It [equals a corrected payee](../decisions/payout-markers.md#what-stays-open), so I kept the conflict, and the changelog has the step. |

I did not use the marker's checksum to accept a file: with 16 bits, one new payee in 65,536 would pass (computed).

**Cost.** One more hash of the file, if it lacks a paid row.

**Tests.** `TestFileOmitsPaidRowsOfACorrectionThatDroppedAnother` and `TestCorrectionWithoutANameOmitsAPaidRowAndAllUnpaidRows` fail without the fix.

**Still open** (omitted-row-refused). `TestFileThatOmitsPaidRowsOfAnUnknownFileContinues` is expected to fail for the third file, and for the cases of the first two that need the journal.
It also shows that the first fix misses a correction that d197c9fd has accepted, until that has a marker.
