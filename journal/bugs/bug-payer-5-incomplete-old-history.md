# The history from before a move was incomplete, with exit code 0

Found by an independent tester (a model) of the payer's and operator's commands.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `ledger history --dir` omitted a whole earlier network | It skipped a predecessor without `gateway/` | It reads that network's validator data. Without any file, it lists the network in `missing_networks` and fails. | `TestHistoryWithoutAGatewayHasTheArchivedBlocks`, `TestHistoryNamesANetworkWithoutFiles` |

Each test failed before its fix.
