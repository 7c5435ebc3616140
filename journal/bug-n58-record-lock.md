# N58: pay waited for a locked record without a limit

Found by an independent tester (a model) of the payer's commands.

## Symptom

Under `flock RECORD`, `pay` ignored `--timeout` and SIGTERM (`record-lock-hang.sh`).

## Cause

It took a blocking lock on the record itself.

## Fix

The record is no longer locked, so that command pays. The waits for the payer's lock and for the temporary file end with the
command's context.

## Cost

A waiting command polls every 5 ms.

## Tests

`TestLockWaitEndsWithItsContext`.
