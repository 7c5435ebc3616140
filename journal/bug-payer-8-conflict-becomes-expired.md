# payer-8: a `conflict` later becomes `expired` (open)

**Found by** an independent tester (a model) of the ledger and the payer's commands.

**Symptom.** One body pays. A second body with its id, valid 60-121 s longer, is `conflict`, and from about 200 s `expired`. That is true of the
second body, but a payer who takes it for the id's outcome pays again. The clients never sign two bodies with one id unless the caller sets it.

**Cause.** The state prunes an outcome by the first body's `valid_until`. Until the watermark passes the second's, absence proves expiry.

**Not yet attempted.** For a dated id, absence could prove expiry only while the watermark is below the id's `start`, with the archive
searched from there. That changes the Go and TypeScript verifiers, the archive search and the outcomes of a move.

**Test.** `TestConflictNeverBecomesExpired` is expected to fail.
