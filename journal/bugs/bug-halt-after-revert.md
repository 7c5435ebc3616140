# halt-after-revert: a root of 4 stays halted after a revert (open)

**Found by** `simulate --changes`, seed 820192, at 9a57582a. The other 299 seeds from 820000 passed, and so did 600 seeds from 810000 without changes.

**Symptom.** All four disks are reverted at 3.6 s. Block 17 ends the epoch and is final at 4.1 s, but every validator stays at height 16. After further crashes, three of them wait for "a peer that has view 0 of epoch 1",
and the fourth for those three. No safety rule is broken.

**Cause.** Not isolated. Three validators know of the next epoch, and none supplies its proof. If no copy of that proof has survived, the halt is right, and the simulator's demand for a recovery is wrong.
Whether d197c9fd has it too is unknown, because that version draws other faults.

**Test.** `TestRootResumesAfterEveryDiskIsRevertedBeforeAnEpochEnds` is an expected failure.
