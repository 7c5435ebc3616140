# The history from before a move was incomplete, with exit code 0

Found by an independent tester (a model) of the payer's and operator's commands.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `ledger history --dir` omitted a whole earlier network | It skipped a predecessor without `gateway/` | It reads that network's validator data. Without any file, it lists the network in `missing_networks` and fails. | `TestHistoryWithoutAGatewayHasTheArchivedBlocks`, `TestHistoryNamesANetworkWithoutFiles` |
| Concurrent commands could not open the old store | Pebble locks even a read-only store | Readers wait for each other | `TestConcurrentHistoriesShareAnOldStore` |
| `history --dir` then omitted the old events | Every error was a warning | Only the absence of all old files is | `TestMigratedClusterContinuesAndMovesToAnotherGenesis` |

Each test failed before its fix.

**Cost.** Readers of one old store take turns. `history --dir` fails on its last page if only some of `predecessors/` was deleted.
