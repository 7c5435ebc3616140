# operator-22: slow fillers keep restarted members from voting

- **Found by** an independent tester (a model) of restarts, on real processes. It is a regression from [the partial fix of operator-20](bug-operator-20-abandoned-filler.md).
- **Symptom.** Two of ten validators restarted across an epoch's end. Two faulty ones withheld their finalize votes, and let one filler be notarized every 2.5 s. The root stayed halted for 37-39 s, against 2 s before.
- **Cause.** A restarted member waited for 17 new fillers, and the faulty members set their rate.
- **Fix.** It runs [a head check](bug-operator-20-abandoned-filler.md#fix) instead, and counts no blocks.
- **Test.** `TestS6RestartedFifthCatchesUpWhileFillersAreSlow` failed before. With the tester's script, the root resumed after 2.0 s (one run).
