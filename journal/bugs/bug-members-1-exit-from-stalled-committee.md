# An exit from a stalled committee halted the root

Found by an independent tester (a model) of membership, in the fix of N39.

**Symptom.** With 4 of 13 validators offline and one committee stalled, a running member of that committee exited at once. The root lost its quorum.

**Cause.** An exit skipped every check if the validator had no vote or heartbeat in the last epoch. That is true of every member of a stalled committee, which has no sample to vote on.

**Fix.** Only a validator that missed samples of the last epoch skips the checks. Members of a stalled committee still count as offline when others exit, because they may be.

**Cost.** In a network of a few committees, exits wait until a stalled one recovers.

**Test.** `TestS13MemberOfAStalledCommitteeIsCheckedBeforeItsExit`.
