# One stalled committee stopped a payout's other rows

Found by an independent tester (a model).

**Symptom.** 12,288 of 30,000 rows to healthy committees were paid, and a repetition paid no more.

**Cause.** Waiting rows took all 4,096 workers, and the first timeout ended the run. A failed lookup of one payee stopped every row.

**Fix.** Each payee shard has its own lookups, its own queue and a share of the window by its rows. A failure stops only that queue.

**Cost.** If a lookup hangs, the other rows start after one `--timeout`.

**Tests.** `TestStalledCommitteeStopsOnlyItsOwnRows`.
