# lead-8: the simulator reported a broken chain where there was none

- **Found by** the maintainers, in 1 of 10,000 new seeds at 84f0e26.
- **Symptom.** Seed 9700105 failed with "P1: the root block at height 368 does not extend the final block at height 366".
- **Cause.** The checker saw only announced blocks, and a suspended validator holds its announcements. Six suspended members stored heights 367-369, and then all lost power.
  One restarted at 368. A temporary print in the block store showed one chain: all six had the same hashes and parents at 366-369.
- **Fix.** The simulator also checks each block when it is committed. No check was removed, and validators behave as before.
- **Check.** An independent tester (a model) confirmed that the seed has no fork. A first fix queued the unannounced blocks, and missed two of that tester's three planted conflicts. The final one is its proposal.
- **Test.** `TestBlocksThatOnlySuspendedValidatorsStoredAreChecked` runs that seed.
