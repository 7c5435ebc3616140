# Another name paid a payout's rows again without the journal (other-payout-name, created-at-other-name)

Known issues, from a developer and an independent tester (models). Both are narrower now, and neither is closed.

| Id | Cause | Fix | Cost | Still open |
|---|---|---|---|---|
| other-payout-name | A row in flight has no debit that another payout could see | Before its first marker, a payout with `--record` or without a name waits for an unfinished one that the journal lacks, until that has had no debit for 60 s. It stops at a row that was paid meanwhile. | Such payouts of one payer on two machines take turns. After `--timeout`, the second exits with 3. | The other payout has signed the row again since its last debit, or both start at once |
| created-at-other-name | The run read only the debits from `--created-at` on, although that time says nothing of other names | With `--record`, it reads all debits if they are available, and otherwise those of 23 hours | That download, for one `--timeout` at most | No validator or gateway has the other payout's debits |

[The design](../decisions/payout-markers.md#what-stays-open) says why the rest stays, and refusal-beside-running-command too.

**Tests.** `TestPendingRowOfAnotherNameIsPaidOnceWithoutAJournal` and `TestCreationTimeHidesNoUnfinishedPayoutWithoutAJournal` were expected failures.
The rest is in the expected failures `TestSomeRowsOfAStalledPayoutArePaidOnceWithoutAJournal` and `TestCreationTimeHidesNoPrunedPayout`.

## A file with all unpaid rows

The likeliest file under another name is the unpaid rest, as `--outcomes` lists it. That rest and the payout's paid rows together have the hash in its marker.
So such a file now stops without a journal and without a wait, however long the payout has stalled. `TestRowOfAStalledPayoutIsPaidOnceWithoutAJournal` was an expected failure.
It costs one hash of the file's rows for each unfinished payout of another name.
