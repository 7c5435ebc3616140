# N59: assignments after a restart

**Found by** an independent tester (a model), of membership.

## `assignment --verify` failed after a restart

After a rolling restart, some of the last four epochs did not verify (`assignment-after-restart.py`). The checkpoint file held two opening states, and an
assignment needs its own and the one before. The file now holds five. The query service's minimum had the same off-by-one error, and is five too.
The cost is a checkpoint file of 2.5 times the size, written once in an epoch. A validator still lacks the epochs that it skipped with a checkpoint download.
Test: `TestRestartKeepsTheOpeningsThatVerifyFourAssignments`.
