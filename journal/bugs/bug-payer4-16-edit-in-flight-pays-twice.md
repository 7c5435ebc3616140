# An edit in flight paid twice with a slow clock, or without a journal (payer4-16, edited-payout)

payer4-16 was found by an independent tester (a model). edited-payout was a known issue.

**Symptom.** A run was killed with a row pending, its reference was edited, and the repetition paid the row again.

**Cause.** Only the journal knew of the first file, and it timed the wait by a file's modification time.

**Fix.** A [marker](../decisions/payout-markers.md) cancels the first file's rows. The wait is from that marker's block time, so no local clock or file counts.

**Cost.** Two fees and 60 s for the correction of an unfinished payout, also if its run had ended long ago.

**Tests.** `TestReferenceEditedInFlightWithoutAJournalPaysOnce` (no longer an expected failure), `TestChangedFileWaitsUntilBlockTimePassesTheEarlierTransfers`, `TestSuspendedRunSignsNothingAfterItsFileIsReplaced`, `TestS7EditedKilledAndOverlappingRunsPayEachInvoiceOnce`. The tester's script kills a run that now has signed only its marker, so it was run with an earlier run that commits the marker.
