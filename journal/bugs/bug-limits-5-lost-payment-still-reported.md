# A record reported a payment that the move had lost

Found by an independent tester (a model), on real processes.

**Symptom.** After a move from backups, the payee had nothing, but `pay --record`, `pay --file` and `ledger history` reported the payments with exit code 0.

**Cause.** A record's final result was never compared with the new genesis. The history has [its own entry](bug-move-5-history-from-stale-copies.md).

**Fix.** A predecessor's paid transfer is looked up in the outcomes file. If it is absent although its slot's watermark is below its `valid_until`, it is `expired`.
A payout reports that and stops. It [must not store it](bug-payer-7-repeated-move-pays-twice.md).

**Limit.** Without the outcomes file, the record's result stands.

**Tests.** `TestRecordedPaymentThatAMoveHasLostIsNotPaid` and `TestPaymentThatAMoveHasLostIsReportedAndNeverRepeated` failed before the fix.
