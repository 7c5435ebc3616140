# operator4-8: a move held back a pending exit

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** Four founders and two joiners had two pending exits. After a move, one exit and its bond waited for a joiner.

**Cause.** The least number of seats is 75% of the genesis seats, and the new genesis counted the exiting validators.

**Fix (version 5).** That number leaves them out. A production network keeps its floor, which follows from `MinProductionValidators` and is no higher than the old network's.
Dropping the exiting seats in the export would need no rule, but only the running root knows whether it needs their votes.

**Test.** `TestMoveHoldsBackNoPendingExit`, for both versions.
