# N20: a proof replaced another payment's

Found by an independent tester (a model) of the payer's commands.

## Symptom

Two payments with one `--proof` both exited with 0 (`proof-replaced.sh`).

## Cause

The path was checked before the wait for the proof, and both wrote one temporary file.

## Fix

The check is the precondition of `storage.WritePlainFileIf`. The later payment exits with 4, unless the file proves its own
transfer.

## Cost

None.

## Tests

`TestPayments/one_proof_path_serves_one_payment`, `TestOnlyOneConcurrentWriterMeetsAPrecondition`.
