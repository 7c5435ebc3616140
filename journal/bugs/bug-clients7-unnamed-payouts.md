# Payouts without a name affect each other

An independent tester (a model) found six bugs at 980065b4, on a cluster with one stalled committee. All files without a name shared one sequence of markers,
and a correction's marker did not state which file it replaces.

| Id | Symptom | Cause | Fix | Test in `internal/command/payout` |
|---|---|---|---|---|
| clients7-3 | After an unrelated file, a correction lost its conflict and paid an invoice twice | The check for late rows read only the trailing markers, and skipped a suspended file | It also reads the replacement markers of the file's own lineage | `TestSeparateFileKeepsTheConflictOfACorrection` |
| clients7-4 | Without the journal, a replaced file of d197c9fd paid the old payee | Rows before the first marker belong to no lineage | A partly paid file without a marker stops if the payout has a correction's marker | `TestReplacedUnmarkedFileWithoutANameStopsWithoutAJournal` |
| clients7-5 | After `--resume` of a paid file, another file paid a row again under a name | Any `--resume` marked all journal entries without a name as finished | Continuing a separate file or repeating a finished one marks no entry at another path | `TestResumeOfASeparateFileFinishesNoOtherPayout` |
| clients7-6 | A late row of an unrelated file stops a correction | The correction joins the latest lineage | [A marker states its lineage](bug-unnamed-correction-finishes-other-files.md) | `TestCorrectionIgnoresALateRowOfAnotherFile` |
| clients7-7 | A correction's `--max-charge` counts the latest other file | The same | [A marker states its lineage](bug-unnamed-correction-finishes-other-files.md) | `TestMaxChargeOfACorrectionCountsNoOtherFile` |
| clients7-8 | A paid file exited with 1 if the journal had only other files | Its path was compared with theirs | A paid file with a marker is compared only if the journal has its rows | `TestPaidFileWithoutANameRepeatsWithTheJournalOfAnother` |

The table has the first fixes of -3, -4, -5 and -8. The fix of -6 and -7 has replaced them, and their tests stay.
