# The export refused copies that held only an archive

Found by an independent tester (a model) of the move to a new genesis.

**Symptom.** The manual collects only `archive/` from most validators. `ledger export` then refused each such copy.

**Cause.** It required `root/` in every directory.

**Fix.** A directory needs `root/` or `archive/`. At least one needs `root/`, and only those count towards the set that makes `--root-height` optional.
Otherwise archives alone would export the balances of the genesis. `ledger history --genesis` takes the same copies, and uses the same check.

**Cost.** None.

**Test.** `TestExportReadsCopiesThatHoldOnlyAnArchive`, which failed before the fix.
