# A full disk under the journal stopped every payout

Found by an independent tester (a model).

**Symptom.** Single payments worked, and payouts exited with 1.

**Cause.** A failed write of the payout's entry was fatal. A journal that had become read-only was not read either.

**Fix.** The entry goes to the first location that accepts it, or else gives a warning, because the ledger has the version. Entries are read from all locations, and debits also from read-only ones.

**Cost.** None.

**Tests.** `TestJournalThatRefusesWritesStopsNoPayout`, `TestJournalThatHasBecomeReadOnlyIsStillRead`.
