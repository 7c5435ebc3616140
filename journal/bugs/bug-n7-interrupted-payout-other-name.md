# N7: an interrupted payout was paid again under another name

Found by an independent tester (a model) of the payer's commands.

## Symptom

After Ctrl-C, the same command with `--record march` paid the paid rows again (`payout-interrupted-other-name.sh`).

## Cause

A record of another name counted only for its unresolved transfers, and an orderly stop resolves them all. It was skipped if
it was unreadable.

## Fix

Such a record counts until its payout is finished. The groups show that if the last is partial and paid, or if the paid
orders have the file's hash, so records of earlier releases need no migration. Otherwise the run that finds every row paid
writes a file in the record's `finished/`. An unreadable record stops the run. One that is wholly deleted does not stop a
payout of another name, because old records may be discarded.

## Cost

A payout that is never finished makes later equal rows need `--new`. So can one that an earlier release finished with a
changed file, until it is repeated once with its record.

## Tests

`TestOnlyAFinishedPayoutIsRepeatedUnderAnotherName`, `TestUnreadableRecordStopsAPayoutOfAnotherName`.
