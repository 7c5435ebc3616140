# A truncated transitions file blocked the next move

An independent tester (a model) of the move read this in the code. A test reproduced it on a cluster of b671b9f.

**Cause.** A damaged segment only left answers unknown, but a damaged `archives/NETWORK_ID/transitions` failed every reader, including the copy that a move makes.

**Fix.** Readers take the file up to its damage, and the rest from another source. Other read errors still fail. The copy keeps the segments that it cannot verify
for lack of transitions, because dropping them would lose history. Each reader verifies them again, so restoring the file restores the answers. Until then, `pay` names the file.

**Test.** `TestTruncatedTransitionsStopNoMoveAndLoseNoSegment` failed before the fix.
