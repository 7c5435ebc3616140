# U1: an unfinished payout whose journal entry was lost paid again under another name

Known from the review of changed tests.

**Symptom.** With `--record`, another name paid the rows of an interrupted payout again if the journal was lost or damaged.

**Cause.** Only the journal said whether a payout had finished.

**Fix.** Its [marker](../decisions/payout-markers.md) has the number of payments that finish it. Another name stops if it has the same rows, or any row that the unfinished payout has paid. A payout without a name now also recognizes a later occurrence of another payout's row, and the journal keeps names that are not UTF-8.

**Cost.** A file that shares only unpaid rows with the unfinished payout is stopped only by the journal, because 32 bytes cannot list them. Without it, the unfinished payout stops at its next run instead (`TestPayoutStopsAtARowThatAnotherHasPaidSinceItsMarker`). Rows in flight are paid twice, which is the expected failure other-payout-name. Stopping for any unfinished payout, as eb550a5 did, would refuse unrelated payouts on other machines.

**Tests.** `TestUnreadableRecordStopsAPayoutOfAnotherName`, `TestLostRecordOfAnUnfinishedPayoutStopsAPayoutOfAnotherName`, `TestOutdatedGenesisKeepsTheUnfinishedMarker`, which fail with the check disabled. They expect `ErrOtherPayout`, where the deleted ones expected an unknown outcome.
