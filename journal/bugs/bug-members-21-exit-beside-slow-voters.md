# members-21: an exit made the root depend on validators that vote too late

**Found by** an independent tester (a model) of membership, on real processes.

**Symptom.** Two of 7 honest validators had a send delay of 5 s. After a fast one's exit, the root needed 5 of 6, and had no block for 80 s, in 2 of 2 runs.

**Cause.** An attempt to fix [members-13](bug-members-13-blocked-exits.md) took a heartbeat as proof that a validator can vote. A root vote has a deadline, and a heartbeat has none.

**Fix.** The attempt was undone, as for [members-20](bug-members-20-exit-relies-on-heartbeats.md).

**Test.** `TestS13ExitDoesNotRelyOnValidatorsThatSendOnlyHeartbeats` fails with the attempt. The script passed once.
