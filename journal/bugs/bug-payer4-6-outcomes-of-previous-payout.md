# A failed payout left the previous payout's `paid` rows in `--outcomes`

Found by an independent tester (a model).

**Symptom.** April's payout could not reach a node, and the file still showed March's rows as paid.

**Cause.** A run that knew nothing kept the file, whichever payout it described.

**Fix.** Before anything can fail, also on an invalid flag or row, the file is replaced. A row stays `paid` only if the file has an equal row whose transfer id has this payout's tag.

**Cost.** The file names no network. One name with the same rows on two unrelated networks keeps the first one's `paid` until a run reads the second ledger.

**Tests.** `TestOutcomesKeepOnlyThePaymentsOfTheirPayout`, and "outcomes are of one payout" in `TestPayments`.
