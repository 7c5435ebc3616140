# A replaced payout file paid its corrected row

Found by an independent tester (a model).

**Symptom.** After a correction with `--resume`, a retry with the first file paid the wrong payee too, and exited with 0.

**Cause.** The journal accepted every file that had ever run.

**Fix.** The latest [marker](../decisions/payout-markers.md) names the current rows. Any other file with unpaid rows needs `--resume`, on any machine. A correction that only removes rows also commits a marker. For a payout without markers, only the newest unfinished journal entry continues.

**Cost.** That of markers.

**Tests.** `TestReplacedFilePaysNothingOnAnyMachine`, `TestCorrectedPayeeIsNotPaidIfTheWrongOneIsPaidDuringTheWait`, `TestPayoutsOfAReleaseWithoutMarkersContinue`.
