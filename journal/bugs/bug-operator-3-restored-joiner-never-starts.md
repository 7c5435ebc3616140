# A restored joiner never started while the root was halted

- **Found by** an independent tester (a model) of the operator's tools. b671b9f did not have it.
- **Symptom.** After a power cut, joiners with new disks waited for the registry for ever, and the founders waited for their votes.
- **Cause.** The fix for N31 made the client take the current epoch from proved heads, which a restarted validator refuses until a quorum returns.
- **Fix.** The first lookup works like the later ones of N43: it takes the epoch from a node's status, and verifies that epoch's state. Any
  state that lists the identity suffices.
- **Cost.** A waiting joiner verifies the transitions from the genesis again in each epoch.
- **Test.** `TestJoinerWithAnEmptyDiskStartsFromARestartedValidatorOfAHaltedRoot`.
