# N15: a clock step deleted a gateway's history

Found by an independent tester (a model), testing the environment. After a step of two days in block time, the history was empty.

**Cause.** Retention trusted block time alone.

**Fix.** It counts from the lower of block time and the wall clock, and advances at most twice as fast as the monotonic clock.

**Cost and limits.** A local clock that is behind delays deletion. A gateway that starts while both clocks are ahead has nothing that contradicts them.

**Tests.** `TestBlockFromTheFutureDeletesNoHistory`, `TestRetentionClockFollowsNoStep`. Both fail without the wall clock, and the second without the limit on the speed.
