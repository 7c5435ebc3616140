# payer-6: concurrent commands omitted the history from before a move

Found by an independent tester (a model) of the payer's and operator's commands. After an upgrade, up to 5 of 12 concurrent `history --dir` commands lacked the old events, with exit code 0.

| Cause | Fix | Test |
|---|---|---|
| Pebble locks even a read-only store | Readers wait for each other | `TestConcurrentHistoriesShareAnOldStore` |
| Every error of the old store was a warning | Only the absence of all old files is | `TestMigratedClusterContinuesAndMovesToAnotherGenesis` |

Each test failed before its fix.

**Cost.** Readers of one old store take turns. `history --dir` fails on its last page if only some of `predecessors/` was deleted.
