# N17: the last payments before a move were in no history, and had no proof

Found by an independent tester (a model), testing the operator's and the merchant's tools. `ledger history` also hid gaps and accepted another network's genesis.

**Cause.** A gateway trails the validators, and the command read only its store. `pay --proof` asked the new network, which refuses an old transfer.

**Fix.** The command merges the block logs and archives of the stopped validators, lists missing heights and checks the network id, in all
three formats. It needs no gateway for the last 24 hours.

`pay --proof` builds an ordinary proof from the [published archive](bug-k8-resumed-payment-unknown.md). That cannot work for the last blocks.
They are not archived yet, and the export ends at a notarized root block, which may have no finalization certificate at all. But the new
genesis commits to their outcomes. So their proof, of version 3, holds only the signed transfer, and `verify` looks it up in the outcomes
file. This also covers v0.1.0.

**Cost and limits.** Each call of `ledger history` replays the root chain, and reads the segments that the gateway lacks. A proof of version 3 needs the
outcomes file, and does not verify from a checkpoint. An ordinary proof at first
[failed on an old network](bug-move-6-proof-of-an-old-network.md).

**Tests.** `cmd/salvora/ledgerhistory_test.go`, `TestPaymentsInterruptedBeforeAMigrationPayOnce`, `TestProofFromTheOutcomesFileNeedsACommittedAndSignedTransfer`,
`TestMigratedClusterContinuesAndMovesToAnotherGenesis`; `feed-loses-last-payments.sh`, `ledger-history-hides-gaps.py`, `history-wrong-genesis.sh`.
