# members-10: joiners that had stopped were seated

Found by an independent tester (a model) of membership.

**Symptom.** Joiners that stopped in the queue were seated until the root of real processes lost its quorum.

**Cause.** The fix of [members-4](bug-members-4-joiner-that-never-started.md) took a heartbeat of any age.

**Fix.** Only a heartbeat of the last epoch counts. Seats are fixed one epoch ahead (S12), so a validator that stops after that evidence counts against the third that may be offline.

**Test.** `TestS13JoinersThatStopInTheQueueTakeNoRootQuorum` failed before. The tester's script passes.

## Two joiners on one epoch's heartbeats

**Symptom.** The script halted the root again in three runs. In the two that logged it, one joiner had been admitted just before all stopped.

**Cause.** The next closing block admitted a second joiner on its heartbeat, before any sample could show that the first had stopped.

**Fix.** A heartbeat replaces the quorum check only if no admitted validator has yet to complete its first epoch.

**Cost.** A network without a spare root vote admits a joiner in every second epoch.

**Test.** `TestS13JoinersThatStopAroundAnAdmissionTakeNoRootQuorum` failed before. The script passed four runs, of which one had that timing.
