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

**What remains.** The interval is short but not empty, so the manual says to repeat the command. An independent tester (a model) saw exit code 1 in 1 of 1,000 backups after the fix. Only `data/` is excluded from the backup, and a marker inside it could not show that it is old.

**Rejected.** Writing the marker in place would keep the directory unchanged, but a new file for each write is how a validator detects a restore in place. Rarer writes would widen the rollback that it cannot detect.
