# record10-3 and record10-4: a Go seller dropped stored charges, and `CaptureAll` succeeded

- **Found by** an independent tester (a model) of paid requests, on real processes.
- **Symptom.** After one bit had flipped in a superseded record, a seller collected 245 of 2,500. d197c9fd does the same.
- **Cause.** The log quarantines everything from its first damaged record, although each of these records is complete by itself.
- **Fix.** The store also reads the intact records of the quarantined files, and deletes those files once its compaction is durable. The names of the files do not give their order,
  so a hold's progress selects its latest record: the voucher's sequence, and then its closure and totals.
- **Rejected.** Reading past the damage before the log is opened needs no such order, but a crash or a full disk before the compaction would lose the records after all.
- **Open.** If the damaged record is a hold's latest, its changes are lost without a report, in both languages. After a compaction it is the hold's only record. The TypeScript log has no checksums.
- **Test.** `TestDamagedRecordHidesNoLaterOne` also interrupts the start at each disk operation. It fails without the fix.

## record10-4 is open

After a kill of d197c9fd, the new seller dropped the charges of 1 to 8 served requests in 4 of 5 upgrades. That release wrote the end of a served request behind a running `fsync`, so its last record lists served and interrupted requests alike as unfinished.
The record cannot tell them apart. Charging them would bring back [merchant4-1](bug-merchant4-1-interrupted-requests-charged.md), so they stay free, and the changelog says to stop the old seller with `Close`.
