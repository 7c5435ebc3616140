# A joiner that had never started counted as running

Suspected from the fix of N39, and reproduced on the root state machine.

**Symptom.** Of three founders, one exited as soon as a joiner had a seat. The joiner had never started, so 2 of 3 root members ran, and the quorum is 3.
Two such joiners took the quorum of four founders without any exit.

**Cause.** A validator without samples counted as running. So did every member of a committee that was stalled for a whole window. Admission checked no quorum.

**Fix.** Only a vote or a heartbeat of the last epoch shows that a validator runs. A waiting validator sends one heartbeat in each epoch. Without that, it is admitted only
if the root keeps a quorum without its vote.

**Rejected.** A quorum check without the heartbeat would never admit a joiner to two validators, or to four of which one is dead.

**Cost.** An exit that needs a joiner waits for that joiner's first epoch with a vote.

**Tests.** These failed before: `TestS13JoinerThatNeverStartsReplacesNoExit`, `TestS13JoinerThatNeverStartsIsNotReachable`,
`TestS13JoinersThatNeverStartTakeNoRootQuorum` and `TestS13CommitteeThatIsStalledForAWindowCountsAsOffline`.

The first fix trusted old evidence: see [members-10](bug-members-10-stopped-joiners-are-seated.md) and [members-11](bug-members-11-exit-after-late-failures.md).
