# operator5-7: after a rollback, `pay` reported lost payments for a journal that had none

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A second machine repeated a paid name during the time that a rollback undid. Every later `pay` exited with 3, and advised deleting the journal.
- **Cause.** The Go client judged a record by the root block at which it was written, and not by its debits.
- **Fix.** Such a record is still ignored, but is an error only if the predecessors' published files lack one of its debits. TypeScript reads no records of earlier networks.
- **What remains.** A kept debit that is in no published file, because it is over a day old, still gives the error.
- **Test.** `TestRecordOfALostChainBlocksNoPayerIfItsDebitsWereKept` failed without the fix.
