# A move continued the genesis of a network that had lost every block

**Found by** CI, in one run of `TestOrderIsPaidOnceAcrossAMoveAndStopsAfterOneThatLosesIt`. The test pays, deletes every data directory, and expects `migrate` to refuse. It migrated at root height 0.

**Cause.** The only evidence of the lost blocks is the epoch markers, which a validator rewrites once a second. On that fast machine, the network had lived for about a second, so each marker still had position 0.

**Fix.** A marker is written before a validator's first vote. If the ledger ends at height 0, and a validator has a marker but no root chain, the move now needs `--accept-lost-payments`.
A network that started but made no block keeps its data directories, and still migrates. A restored copy that is under a second old is still not detected.

**Test.** `TestClusterThatStoppedBeforeItsFirstBlockMigrates` has the new case, and failed without the fix.
