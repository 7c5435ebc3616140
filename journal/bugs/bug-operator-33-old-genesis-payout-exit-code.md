# operator-33: a paid payout exited with code 1 under a genesis of an old format

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `pay --file` with the genesis from before an upgrade exited with 1 instead of 3. Nothing was paid twice.

**Cause.** Reading the genesis failed before the record was opened.

**Fix.** That error gives every payout exit code 3, because the rows may be paid on the successor.

**Test.** `TestPayoutWithAGenesisOfAnOldFormatHasAnUnknownOutcome` fails without the fix.
