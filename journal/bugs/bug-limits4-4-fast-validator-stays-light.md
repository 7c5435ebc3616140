# limits4-4, U28: a validator that was fast again stayed light for the rest of the epoch

**Found by** an independent tester (a model), on real processes. A validator was slow while an epoch ended. After its limits ended and a pause of 5 s, it was light in 45 of 45 samples (measured, 2 of 2 runs).

**Cause.** Whether a machine is too weak to sync, and whether leaders send it blocks, followed only the committed capacity, which holds for an epoch: 30 minutes by default.
A suspension after a slow download ended on the same figure.

**Fix.** Leaders already probe every member, and the root state has their latest reports, one every 8 s. A weak capacity now counts only while the latest report is weak too
(`getRecoveredCapacity`). The member and its leaders read the same state, so both change together. The one consensus rule that uses the capacity, for which movers an epoch waits, is unchanged.

**Rejected.** Trials with a backoff would add a timer, cost really weak machines their readiness at each trial, and leave the member omitted by its leaders.

**A cheating leader** can call a weak member fast for its term. That member then tries to sync, and the rules for slow downloads and slow root blocks still apply. It cannot make a member weak: the report only raises the figure.

**What remains.** The validator's committed capacity, and so its turn as a leader or relay, still recovers over epochs. A slow disk still delays its answers to probes.

**Test.** `TestMemberThatIsFastAgainVotesWithinTheEpoch`. Without the fix, the member casts no vote in 30 s.

**Measured.** The tester's script is right in three runs: the validator was light in 9-15 of 45 samples, which begin 15 s after its limits end.
