# operator5-1: new rules activated after half of the validators had rolled back

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** Two of four validators returned to the old release in the last epoch of a notice. The rules activated, both exited, and the root halted.

**Cause.** The root recorded one heartbeat of a validator in an epoch, so a withdrawal waited for the next epoch. The same count had a second hole: the signal of a stopped validator
counted until its release, so 25% outdated and 10% stopped seats halted a network that was running.

**Fix (version 5).** One more heartbeat is valid if it withdraws a signal. It can only clear the signal, so a validator has at most two in an epoch.
`CheckUpgradeQuorums` omits the members that the latest sample lacks.

Omitting all of those would let a fifth veto an upgrade beside 14% of seats that are too slow to vote. So a validator still counts if it had no vote in the last epoch either, and has sent a heartbeat in this one.

**What remains.** The previous release must apply the block that activates, so the step from version 4 to 5 still has the old rule. A rollback in the last seconds before the closing block is too late in any version.

**Tests.** `TestS26SignalIsWithdrawnInTheEpochThatRecordedIt` and `TestS26SignalOfAStoppedValidatorActivatesNothing`, each for both versions.
