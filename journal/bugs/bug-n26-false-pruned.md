# N26: a gateway called existing blocks pruned

Found by an independent tester (a model), testing the merchant's tools. It did so after an outage, during a repair, below a peer's gap and after a longer retention.

**Cause.** Any two failures counted as a denial, only a gap's last block was requested, and the pruned height was permanent.

**Fix.** Only repeated denials by every source count, and none during a repair. `FindStoredBlock` tells where a peer's blocks continue. A longer retention resets the pruned height.

**Cost and limits.** Feeds wait at a gap while a peer is down; `/ready` names it.

**Tests.** `TestGapIsPrunedOnlyIfEverySourceDeniesIt`, `TestLongerRetentionTurnsPrunedBlocksIntoAGap`, `TestPeerFillsTheBlocksBelowItsOwnGapAlthoughAnotherPeerIsSilent`. One of them fails without each of the four parts.
