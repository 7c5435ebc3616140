# members-23: a stopped joiner is seated beside a dead seat (open)

Found by an independent tester (a model) of membership, on real processes.

**Symptom.** Four founders run, and a fifth seat never started. A second joiner stops while `waiting`, is seated, and the root halts with 4 of 6. Starting that joiner resumes it.

**Cause.** The second fix of [members-10](bug-members-10-stopped-joiners-are-seated.md) clears `hasNewSeat` after the first joiner's first epoch, even without a vote.
`checkAdmission` then accepts a heartbeat that is up to two epochs old when the seat begins.

**Invariant.** No evidence shows that a joiner will run in a later epoch. So an admission must leave the root a quorum without the joiner wherever a release can restore a spare vote.

**Failed attempt.** In place of `hasNewSeat`, a heartbeat was refused above the minimum of seats if an admission would raise the root quorum and a release would lower it.
No stop then halted the root in the test below, and the package's other S13 and S15 tests passed. But one of 5 validators that sends only heartbeats is never released,
and blocked the admission of a running joiner. `TestS13FifthThatSendsOnlyHeartbeatsBlocksNoAdmission` fails with that rule.

**Next attempt.** Wait only for a release that will happen. That must allow for a heartbeat just before each release, the limit on absentees, and [members-25](bug-members-25-seat-minimum-blocks-release.md).
With 3 of 4 or 5 of 7 running, a release does not lower the quorum and one more seat raises it, so the risk would remain there.

**Test.** `TestS13JoinerThatStopsBesideADeadSeatTakesNoRootQuorum` stops the joiner in each of ten epochs, and is expected to fail: seven of them halt the root.
