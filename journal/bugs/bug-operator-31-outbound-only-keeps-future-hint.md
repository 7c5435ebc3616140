# operator-31: outbound-only validators kept a hint from the future

- **Found by** an independent tester (a model) of the root, on real processes, in [the fix for operator-21](bug-operator-21-future-hint.md).
- **Symptom.** Three validators moved twice, first with clocks an hour ahead, and the stationary one restarted in between. The root was still halted after 60 s.
- **Cause.** Only outbound-only validators still had the wrong hints. The signers cannot query those, so they never superseded them.
- **Fix.** A validator that receives an older hint with another address returns its own to the sender, where the signer sees it. A cheater causes at most one such message per requested response.
- **Rejected on paper.** Replacing each hint that is ahead of the local clock would let a replay undo the correction, whose timestamp is ahead too.
- **Test.** `TestAddressHintFromTheFutureIsCorrectedAtAHolderThatItsSignerCannotReach` failed before. With the tester's script, the root resumed after 10 s (two runs).
