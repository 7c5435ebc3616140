# N18: `migrate` ignored the contents of epoch markers

Found by an independent tester (a model) of the operator's tools.

**Symptom.** After a rollback of the data directories, `migrate` exited with 0 and lost a settled payment
(`migrate-ignores-epoch-marker.sh`). It also refused a cluster that had stopped before its first block
(`migrate-refused-after-failed-start.sh`).

**Cause.** It tested only whether any `.epoch` file existed while the export was at root height 0.

**Fix.** The export records its epoch, and `migrate` compares it with each marker of that network. An unreadable marker stops the
command. The same mistake was in `ledger export`, which counted empty directories when it decided whether `--root-height` is needed.

The first fix compared only epochs. A second tester rolled a format 3 cluster back within one epoch, and lost a settled payment
(`payer-2-migrate-accepts-rollback-in-epoch.sh`). The comparison now includes the view of the marker's final block, and `ledger export` makes it too.

**Limit.** A marker of format 1 or 2 holds only the epoch, so a rollback of every directory within one epoch leaves no trace there.
`--root-height` is the check for that.

**Cost.** Without `--root-height`, `ledger export` reads each root chain twice.

**Tests.** `TestMigrationRefusesDataOlderThanAnEpochMarker`, `TestMigrationRefusesARollbackWithinOneEpoch`, `TestClusterThatStoppedBeforeItsFirstBlockMigrates` and
`TestEmptyDataDirectoryDoesNotReplaceTheRootHeight`.
