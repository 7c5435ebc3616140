# N17: the last payments before a move were in no history

Found by an independent tester (a model), testing the operator's and the merchant's tools. `ledger history` also hid gaps and accepted another network's genesis.

**Cause.** A gateway trails the validators, and the command read only its store.

**Fix.** The command merges the blocks in the stopped validators' data, lists missing heights and checks the network id, in all three formats.

**Cost and limits.** Each call replays the root chain, and for an old format the shards. It does not read the validators' archives. Open, for lack of time: a proof that was not saved before the stop cannot be built after the move.

**Tests.** `cmd/salvora/ledgerhistory_test.go`, `feed-loses-last-payments.sh`, `ledger-history-hides-gaps.py`, `history-wrong-genesis.sh`.
