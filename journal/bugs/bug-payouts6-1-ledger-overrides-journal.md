# Markers let rows be paid twice under another name (payouts6-1 to -5)

Found by an independent tester (a model).

**Symptom.** With the journal present, an interrupted payout no longer stopped its rows under another name: if it had stopped before its marker (1), if `--created-at`
hid the marker (2), or if it was from d197c9fd and a later file without a name had a marker (4). The error for `--created-at` without a name advised a name, which
paid a half-paid payout again (3). A correction paid rows that another payout had paid meanwhile (5). All but 5 were regressions.

**Cause.** A journal entry counted only if the ledger confirmed it, so missing evidence counted as "finished". "Since this payout began" was measured from its latest marker.

**Fix.** An entry counts until a command with that journal reports success, as in d197c9fd. The ledger adds its own reasons to stop. A payout begins at its first debit.
A file without a name accepts `--created-at`, and reads all debits anyway. An idempotency key with `--created-at` stops at an unfinished unnamed payout of d197c9fd.

**Cost.** A payout that was finished on another machine needs one repetition here, which pays nothing, before a new `--record` name can repeat its rows.
A file without a name still cannot exclude missing debits, because its keys and markers are shared.

**Tests.** `TestS7RetriesUnderOtherNamesPayEachInvoiceOnce` retries under four names, with lost markers, creation times, unrelated files and payouts without markers.
Before the fix, 107 of its 400 seeds failed, 79 of them by a double payment (measured). The earlier seeded test kept one name, and so could find none of these.
Also `TestCorrectionStopsAtARowThatAnotherPayoutHasPaid` and `TestUnmarkedPayoutWithACreationTimeContinuesOnlyWithoutAName`.
