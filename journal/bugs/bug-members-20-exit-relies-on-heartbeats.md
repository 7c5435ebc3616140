# members-20, members-21: an exit that relied on heartbeats halted the root

**Found by** an independent tester (a model) of membership, in an attempt to fix [members-13](bug-members-13-blocked-exits.md).

**Symptom.** An exit left the root of real processes without a quorum.

**Cause.** Two kinds of validator counted as slow but running: those that died after one outage across an epoch change (members-20), and those whose send delay of 5 s kept them from voting in the root (members-21).

**Fix.** The attempt was undone. Whoever missed the latest sample counts as offline again.

**Test.** `TestS13ExitDoesNotRelyOnValidatorsThatSendOnlyHeartbeats` fails with the attempt. Both scripts passed once.
