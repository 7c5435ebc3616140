# A payment just before a correction's marker lost its conflict

Found by `TestS7InterleavedPayoutsDoNotAffectEachOther`, in 3 of 3,000 seeds (1180, 2496 and 2955), with and without a name.

**Symptom.** The wrong payee was paid after a correction had read the ledger, and before its first marker. That run stopped with a conflict, or was killed. Its repetition paid the right payee too.

**Cause.** A later run took the marker's position for what the correction had seen.

**Fix.** A [replacement marker](../decisions/payout-markers.md) states the number of committed rows that its signer had read. It had no use for that field before.

**Cost.** None.

**Test.** `TestPaymentJustBeforeACorrectionsMarkerStaysAConflict`, which fails without the fix.
