# operator5-8: a rollback undoes payments whose blocks are in the archives

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The export went back to the time of the backups, although the given archives had all but two of the later blocks. With nightly backups, that is up to a day of payments.
- **Cause.** The offline reader took blocks only from the shard directories.
- **Fix.** It follows a head's hashes into the archives, back to a snapshot or the genesis, and executes those blocks. It reads each segment twice, and keeps only the hashes, because a day of blocks does not fit in memory.
  An export therefore also needs no rollback if the archives have every block that the shard directories lack.
- **Test.** `TestExportReplaysArchivedBlocksThatNoShardDirectoryHas` deletes every shard directory, and failed without the fix.
