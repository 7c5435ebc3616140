# lead-6: the documented backup can exit with 1

Found by `restore-stale-peer-fork.sh`, whose set-up failed once on a loaded machine with `tar: v0: file changed as we read it`.

**Cause.** Since [K1](bug-k1-rollback-forks.md), a validator renames a new epoch marker into its key directory every second, not once in an epoch. GNU tar exits with 1 if a directory changes while it reads it.

**Result.** The code is unchanged, and this is a cost of K1's fix. The rename is atomic and no other file of the backup changes, so the archive is complete. The manual and an upgrade step say to accept that code.

**Rejected.** Writing the marker in place would keep the directory unchanged, but a new file for each write is how a validator detects a restore in place. Rarer writes would widen the rollback that it cannot detect.
