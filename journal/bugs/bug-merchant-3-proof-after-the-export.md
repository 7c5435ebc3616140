# A new genesis verified a payment that the move had lost

Found by an independent tester (a model) of the merchant's commands.

**Symptom.** An export from backups ended at root height 7. A proof of root height 12 verified with the new genesis, although the payer had its funds back.

**Cause.** `verify` took the predecessor's first root committee, and ignored its last root height. The archive reader, the only other user of that committee, had the check.

**Fix.** A proof from after that height verifies only if the outcomes file shows its transfer as committed. The height alone cannot decide, because a proof's
root block can be later than the one that finalized the transfer.

**Cost.** Such a proof needs the `*.outcomes` file, and fails if the outcome was pruned from it. An old genesis or checkpoint knows nothing of the move, and still accepts the proof.

**Test.** `TestProofFromAfterTheExportNeedsItsPaymentInTheNewLedger`, which failed before the fix.
