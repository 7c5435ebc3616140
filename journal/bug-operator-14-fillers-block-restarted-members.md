# operator-14: fillers kept restarted members from catching up

- **Found by** an independent tester (a model) of the root. It is a regression from [the fix for replayed blocks](bug-root-4-replayed-blocks-skip-head-check.md).
- **Symptom.** Two of ten members signed no poll and no finalize vote, and two honest ones restarted across the end of an epoch. No block became final in 50 s.
- **Cause.** Only fillers were notarized, and a filler's timestamp is 1 ms after its parent's. The restarted members saw no block from after their start, and nobody was blocked.
- **Fix.** Notarized fillers count as such a block. At first any one did, which caused [operator-20](bug-operator-20-abandoned-filler.md).
- **Test.** `TestS6RestartedFifthCatchesUpWhileOnlyFillersAreNotarized` failed before.
