# operator-14: fillers kept restarted members from catching up

- **Found by** an independent tester (a model) of the root. It is a regression from [the fix for replayed blocks](bug-root-4-replayed-blocks-skip-head-check.md).
- **Symptom.** Two of ten members signed no poll and no finalize vote, and two honest ones restarted across the end of an epoch. No block became final in 50 s.
- **Cause.** Only fillers were notarized, and a filler's timestamp is 1 ms after its parent's. The restarted members saw no block from after their start, and nobody was blocked.
- **Fix.** A restarted member runs [a head check](bug-operator-20-abandoned-filler.md#fix), and needs no new timestamp.
- **Failed first.** Counting notarized fillers as new blocks caused operator-20 and [operator-22](bug-operator-22-slow-fillers.md).
- **Test.** `TestS6RestartedFifthCatchesUpWhileOnlyFillersAreNotarized` failed before.
