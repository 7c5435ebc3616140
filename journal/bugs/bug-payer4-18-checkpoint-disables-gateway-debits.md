# payer4-18: with a checkpoint, a gateway cannot supply older debits

Found by an independent tester (a model). `pay --gateway --checkpoint` exited with 3, and advised `--gateway`.

**Cause.** Go verified each block by the certificate of its root committee, which a later checkpoint does not know.

**Fix.** As in TypeScript, such a debit is proved by the ancestry of its root block in the live chain. A block that is no ancestor is an invalid proof, and no sign of a fork. Histories and feeds are unchanged.

**Test.** `TestDebitsFromBeforeACheckpointAreProvedByAncestry`.
