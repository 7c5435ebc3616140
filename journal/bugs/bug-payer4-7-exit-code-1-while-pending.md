# Exit code 1 for a payment that was pending

Found by an independent tester (a model).

**Symptom.** A named payment timed out after `busy`. Its repetition without `--max-charge` exited with 1, and the first transfer then paid.

**Cause.** The name's marker file was removed for any status but `unknown`. On another machine there was no such file at all.

**Fix.** The file is removed only once the name has a debit. A command that cannot sign prints the cause, waits until block time is an execution window past its start, and exits with 1 only if the name still has no debit.

**Cost.** About 62 s for the exit code 1 of a named payment that is too costly or unfunded. With a shorter `--timeout`, it is 3.

**Tests.** `TestPayStopsAtItsMaxCharge`, which refuses a pending payment from a second key directory.
