# Payouts failed for the fee of a marker that no row needed (payouts6-8, -11)

Found by an independent tester (a model).

**Symptom.** Without its journal, a payout of d197c9fd needed two more fees. A correction whose rows were all paid exited with 1 on an empty account.

**Cause.** The first marker only started a wait, because d197c9fd obeys none. The marker of a paid file was checked like a row.

**Fix.** The run waits from its own start instead. A paid file succeeds without its marker, and warns if removed rows stay payable.
From the tester's leads: removing rows from a payout of d197c9fd commits a marker, and repeating a finished file of that release with `--resume` cancels no other, if the journal has it.

**Cost.** The wait of about 62 s stays, because nothing shows that the file is unchanged.

**Tests.** `TestUnmarkedPayoutNeedsOneMoreFeeWithoutItsJournal`, `TestPaidFileNeedsNoFundsForAMarker`, `TestRemovalFromAnUnmarkedPayoutStopsItsFileOnAnyMachine`, `TestFinishedUnmarkedFileWithoutANameCancelsNoOther`.
