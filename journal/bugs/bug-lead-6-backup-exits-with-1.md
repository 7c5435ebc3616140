# lead-6: the documented backup can exit with 1

Found by `restore-stale-peer-fork.sh`, whose set-up failed once on a loaded machine with `tar: v0: file changed as we read it`.

**Cause.** Since [K1](bug-k1-rollback-forks.md), a validator renames a new epoch marker into its key directory every second, not once in an epoch. GNU tar exits with 1 if a directory changes while it reads it.

**Fix.** The marker has its own directory, `epoch-markers/`. A write now matters only while tar reads that one small file, not during the whole backup.
`TestEpochMarkerWritesLeaveTheKeyDirectoryUnchanged` failed before.

The documented command ran in a loop for 45 s per cell, with GNU tar 1.34, four validators and epochs of 20 s. Runs that exited with 1 (measured):

| Programs | Keys, configuration and log | With 8 MiB of other files |
|---|---|---|
| b671b9f | 1 of 8,568 | 2 of 193 |
| Before the fix | 3 of 8,220 | 43 of 195 |
| After it | 0 of 6,137 | 0 of 174 |

## Second fix

An independent tester (a model) still saw exit code 1 in 1 of 1,000 backups.

**Cause.** tar compares the change time of `epoch-markers/` before and after it reads that directory, and a write can fall in between. No file layout
avoids that while the archive includes a file that changes. The archive itself is sound: a marker is complete before its rename, and never changes afterwards.

**Fix.** The documented command archives the marker's directory in a second step, without temporary files, and accepts exit code 1 only there.
Any other changed file still fails it, and a failure no longer overwrites the previous archive. The validator is unchanged, so a script with the old command can still exit with 1.

| Command, in a loop beside running validators (measured) | Backups | tar saw a change | Exit code 1 | Marker missing or of a wrong size |
|---|---|---|---|---|
| Old | 32,951 | 1 | 1 | 0 |
| New | 32,050 | 5 | 0 | 0 |

**Tests.** `TestDocumentedBackupSucceedsWhileTheEpochMarkerIsReplaced` runs the manual's text, and replaces the marker at each of tar's checkpoints.
It and `TestDocumentedBackupFailsIfTheKeyFileChanges` failed with the old command.

**Rejected.** Writing the marker in place would keep the directory unchanged, but a new file for each write is how a validator detects a restore in place. Rarer writes would widen the rollback that it cannot detect.
A backup without the marker loses its lower bound on the head. `--ignore-failed-read` would also accept an unreadable key file.
