# operator5-1: new rules activated after half of the validators had rolled back

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** Two of four validators returned to the old release in the last epoch of a notice. The rules activated, both exited, and the root halted.

**Cause.** The root recorded one heartbeat of a validator in an epoch, so a withdrawal waited for the next epoch. The same count had a second hole: the signal of a stopped validator
counted until its release, so 25% outdated and 10% stopped seats halted a network that was running.

**Fix (version 5).** One more heartbeat is valid if it withdraws a signal. It can only clear the signal, so a validator has at most two in an epoch.
`CheckUpgradeQuorums` omits the members that the latest sample lacks.

Omitting all of those would let a fifth veto an upgrade beside 14% of seats that are too slow to vote. So a validator still counts if it had no vote in the last epoch either, and has sent a heartbeat in this one.

**From version 4 to 5.** The previous release must apply the block that activates, so that step has the old rule. With the real releases, 2 of 4 validators returned to d197c9fd in the last epoch, and the root halted (one run).
An upgraded validator now sends no heartbeat in an epoch in which that notice may end, so the previous release can still withdraw its signal. The same run then cancelled the upgrade.

It costs up to two epochs without a heartbeat, once in a network's life. A validator that upgrades in them signals only afterwards, so it leads no term at first. If the activation needs its signal, that takes another epoch,
or another notice if the others fall below 75%. A validator that is halfway to its release still sends one: it has not voted for four epochs, so no quorum depends on it.

**What remains.** Under version 4, a signal stands for the rest of its epoch if the activation is already overdue, because it waits for exactly such signals. So does that of a stopped validator, and of one whose
root state was too old to show the notice, or [two short epochs old](bug-core11-2-lag-spends-reserved-heartbeat.md). A rollback in the last seconds before the closing block is too late in any version.

**Tests.** `TestS26SignalIsWithdrawnInTheEpochThatRecordedIt` and `TestS26SignalOfAStoppedValidatorActivatesNothing`, each for both versions.
`TestS26ValidatorReservesItsHeartbeatInTheLastEpochOfTheNoticeOfVersion5` covers the step from version 4.
