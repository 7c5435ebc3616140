# An unfinished payout whose record was lost paid again under another name

Found by an independent tester (a model) of the payer's commands.

**Symptom.** A payout was killed, its record was moved, and the file was run with another `--record`. The paid rows were paid again,
although the payer's index was intact.

**Cause.** A user may discard a finished payout's record, and only the record said whether it had finished.

**Fix.** The record's index entry has the file `unfinished` from before the first group until every row is paid. A missing record with that file stops
other payouts, with exit code 3.

**Cost.** The index holds no rows, so this stops unrelated payouts too, until the record is restored, its entries are deleted or `--new` is passed.
A record of an earlier release gets the file when this one first opens it.

**Test.** `TestLostRecordOfAnUnfinishedPayoutStopsAPayoutOfAnotherName`, which failed before the fix.
