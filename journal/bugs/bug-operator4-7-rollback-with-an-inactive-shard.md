# operator4-7 and operator4-9: the rollback fails with an inactive shard, and with the documented command

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** With a retired or unused shard, no root block had "a copy of every shard". With `--root-height`, the export failed after it had described the rollback.
- **Cause.** `IndexStates` looked for files of a state that follows from its header. The flag was compared with the height after the rollback.
- **Fix.** An inactive head needs no file. The flag is compared with the last stored height, so it still detects outdated copies.
- **Test.** `TestRollbackNeedsNoStateOfAnInactiveShardAndAcceptsTheTrueRootHeight` failed without either change.
