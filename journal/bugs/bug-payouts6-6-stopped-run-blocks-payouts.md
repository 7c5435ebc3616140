# A run that stopped after its marker blocked later payouts

Found by an independent tester (a model).

**Symptom.** One file started under two names at once. One run stopped, correctly, but its marker stayed unfinished, and stopped those rows in every later month.

**Cause.** The journal's lock had been deleted, and nothing ends a marker.

**Fix.** The lock is back, so with one journal the second run stops before its marker. Between machines, a payout that has paid nothing no longer counts once another has
finished the same file since it began, because it can then only stop. A run that stops this way removes the journal entry that it has created.

**Cost.** One lock and one more listing of the journal for each run.

**Tests.** `TestFileThatStartsUnderTwoNamesBlocksNoLaterPayout`, `TestRunThatLosesTheWaitForTheLockReportsUnknownRows`.
