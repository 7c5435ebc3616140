# N5: the decision to resume used an outdated test

Found by an independent tester (a model) of the payer's commands.

## Symptom

A command with a printed default record paid again if the first command deleted that meanwhile
(`default-record-deleted-during-resume.sh`). A command exited with 1 although another had paid its record
(`record-concurrent-exit-code.sh`).

## Cause

`pay` tested for the file at its start, and opened it after a wait for the network. That test also took an empty file for a
record, which skipped the search for abandoned payments, and did not run after an invalid flag.

## Fix

The decision is made under the payer's lock. A missing default record is never created again, even with `--new`.
`classifyFailure` looks for an earlier payment when the command fails, for flag errors too.

## Cost

An invalid flag gives exit code 3 instead of 1 if the record exists.

## Tests

`TestDefaultRecordThatIsDeletedDuringAResumeIsNotCreatedAgain`, `TestAbandonedPaymentStopsAnEqualOne`,
`TestPayments/a_retry_pays_once`.
