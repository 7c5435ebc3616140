# A payout paid twice after a move was repeated

Found by an independent tester (a model), on real processes. The [first fix of limits-5](bug-limits-5-lost-payment-still-reported.md) caused it, so no release had it.

**Symptom.** A payout ran once with the genesis of a move from old data. The operator then repeated the move with complete data, and the payout paid every row again.

**Cause.** It stored `expired` over `committed`, although that held only for the discarded genesis.

**Fix.** The record keeps `committed`. Each run compares it with its own genesis, and never pays a lost row itself.

**Test.** `TestPaymentThatAMoveHasLostIsReportedAndNeverRepeated` failed before the fix.
