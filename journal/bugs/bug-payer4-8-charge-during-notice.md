# A wrong charge during an upgrade's notice

Found by an independent tester (a model).

**Symptom.** `pay` printed `Charge: 20` where the ledger charged 10, and a payout refused a `--max-charge` that covered its cost.

**Cause.** Both used the higher of the current and the scheduled fee.

**Fix.** A charge is exact only if this command signed the transfer, the rules were the same before and after, and its limit is their fee. A payout signs for the scheduled prices if its limit covers them, and otherwise for the current ones.

**Cost.** A repeated payment prints `at most`.

**Tests.** `TestChargeIsExactOnlyAtTheFeeOfTheExecutingBlock`, `TestMaxChargeNeedCoverOnlyTheCurrentFee`. The tester's script was run with one more fee, for the marker.
