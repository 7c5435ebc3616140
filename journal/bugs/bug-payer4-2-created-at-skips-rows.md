# `--created-at` without a name marked a new row as paid

Found by an independent tester (a model).

**Symptom.** The second of two files with an equal row exited with 0, and never paid that row.

**Cause.** Payouts without a name share their keys. The plan omitted the first file's debit, and the order then found it in the journal.

**Fix.** `--created-at` needs a name, as for a single payment. A named payout stops with exit code 3 if a marker that it finds is older than the stated time.

**Cost.** A payout without a name cannot skip old debits.

**Tests.** `TestCreationTimeNeedsANameAndHidesNoMarker`.
