# An idempotency key that equaled a file could not pay after a move

Found by an independent tester (a model).

**Symptom.** `--idempotency-key invoice-7.json` exited with 3 while that file existed.

**Cause.** Any file at that path counted as a damaged record of an earlier release.

**Fix.** With `--idempotency-key`, a file counts only if it has the record's first key, is a truncated start of a record, or holds only zeros.

**Cost.** None.

**Tests.** `TestIdempotencyKeyIgnoresAFileThatIsNoRecord`.
