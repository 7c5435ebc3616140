# payer-10: an interrupted payout paid twice after a move was repeated

**Found by** an independent tester (a model) of the payer's commands. b671b9f has it too.

**Symptom.** A payout's transfers committed, but the command got no answers. It ran again with the genesis of a move from old data, whose
network never started. After the move was repeated with complete data, it paid every row again. `pay --record` said that nothing was paid.

**Cause.** The records stored `expired`, which held only for the discarded genesis.

**Fix.** Each run looks up a predecessor's expired transfers under its own genesis, and takes a committed one as paid.

**Cost and limit.** One lookup for each such transfer. Without the predecessor's files, the record's result at first stood, and [paid twice](bug-operator-11-stale-expiry-without-files.md).

**Tests.** `TestExpiryFromADiscardedMoveDoesNotRepeatAPayment` and `TestRecordedPaymentThatAMoveHasLostIsNotPaid` fail without the fix.
The tester's script passed for a payout and for a single payment, once each.
