# A payout across an upgrade exceeded `--max-charge`

Found by an independent tester (a model).

**Symptom.** Under a limit of 60,000, the ledger charged about 112,000.

**Cause.** Rows were signed with the charge 0, which means the fees at that time. For the same reason, `--max-charge 0` was no limit.

**Fix.** With a limit, each transfer gets the charge that was counted for it. `Order.HasMaxCharge` makes 0 a limit, for single payments too. `hold capture --max-charge 0` is refused if the capture costs anything.

**Cost.** Such a run stops when the prices rise, and its repetition names the new sum.

**Tests.** `TestUpgradeDuringARunDoesNotExceedMaxCharge`. The tester's script was run with one more fee, for the marker.
