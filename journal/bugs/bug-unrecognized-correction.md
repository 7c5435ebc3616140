# A correction took a payment for known because it was earlier

Known issues (unrecognized-correction, correction-before-its-marker and two-releases-without-a-name), from independent testers and developers (models).

**Symptom.** The earlier file paid the wrong payee, and a correction then paid the right one too, even with an intact journal.

**Cause.** `--resume` accepted every paid row that the file lacked, if it was paid before the correction's first read. That took the time of a payment for the user's knowledge of it.
Three fixes had each made that time more durable. But a run that is refused, or whose journal is lost, leaves no time, and the user edits the file before any run.

| Id | How it broke [the invariant](../decisions/payout-markers.md#invariants) |
|---|---|
| unrecognized-correction, refused without `--resume` | The next run was the first correction, and accepted the payment |
| unrecognized-correction, edited again | The late payment finished the file in the ledger, which ended its link to the path and to the interrupted correction |
| correction-before-its-marker | The time was only in the lost journal |
| two-releases-without-a-name | An unrelated file joined a lineage by one row, and its other paid rows were accepted |

**Fix.** A correction lists every paid row of its lineage, whenever it was paid. That needs only the ledger. A file that only omits paid rows still continues: with them, it has the hash of an earlier file.
For a file without a name, the journal's link holds until a command has reported success, and an interrupted correction links its own edits too.

I meant to delete the times as well. They stay for two uses. The ledger has no owner for d197c9fd's rows without a name, so a correction would need the rows of unrelated files.
And a payout that drops old rows and adds new ones on purpose needs a way to say so, which is `--new`. The package's source therefore grew.

I also considered an entry for each refused file. It closes only the first row of the table.

## Costs

- d197c9fd let `--resume` pay a paid row's new payee. That now needs the paid row in the file, or `--new`. The changelog has the step, and a correction that d197c9fd has accepted continues with its journal.
- Such a conflict comes before the marker, so the earlier file runs on until the correction has the row.
- With `--resume`, an unrelated file without a name stops while the journal has a file whose success no command has reported.

## Tests

`TestFileThatIsNoKnownCorrectionKeepsTheConflict`, `TestPaymentAfterACorrectionStopsIsAConflictWithoutAJournal` and `TestUnmarkedFileReplacesNoUnfinishedLineage` were expected failures.

The seeded model had excluded these cases: its user restored each paid row before a correction, and a run that lacked one counted as not intended.
`TestS7CorrectionsWithoutKnowledgeOfPaymentsPayEachInvoiceOnce` has neither rule, except for d197c9fd's files without a name. Its corrections also fail first, for their cost or without `--resume`, and lose their journals.
Without the fixes, 47 of 100 seeds fail, and 19 of 100 beside unrelated and unmarked files (simulated). With them, 2,000 seeds of each of the four interleaved models pass.

## Still open

[The decision](../decisions/payout-markers.md#what-stays-open) has the argument for each.

| Id | Test, expected to fail |
|---|---|
| correction-before-its-marker | `TestCorrectionWithoutAnyLinkToItsFileKeepsTheConflict` |
| two-releases-without-a-name | `TestPaidUnmarkedFileReplacesNoLineageWithoutPayments` |
