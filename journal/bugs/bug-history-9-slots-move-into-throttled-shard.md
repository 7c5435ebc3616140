# history-9: Hot slots moved into a shard that was about to pause

Found by an independent tester (a model) of histories. With two of eight validators dead, the root moved five of ten payers from a healthy
shard into a throttled one, and their payments stalled in its pause. No payment was lost.

**Cause.** The throttle of [K10](bug-k10-slow-movers-block-reshuffles.md) lowers a shard's rate, and the planner prefers the shard with the lowest rate.

**Fix.** A shard that keeps an overdue epoch open is no destination. A move to it that has already started is not frozen, and aborts at its
timeout unless the wait ends. Slots can still leave it.

**Cost.** With two committees, the other one stays hot during that wait.

**Tests.** `TestNoSlotMovesToAShardThatKeepsTheEpochOpen` and `TestMoveAbortsIfItsDestinationBeginsToKeepTheEpochOpen` failed without the fix.
The tester's script now settles 10 of 10 payments (one run).
