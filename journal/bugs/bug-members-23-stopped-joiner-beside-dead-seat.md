# members-23: a stopped joiner is seated beside a dead seat (fixed)

Found by an independent tester (a model) of membership, on real processes.

**Symptom.** Four founders run, and a fifth seat never started. A second joiner stops while `waiting`, is seated, and the root halts with 4 of 6. Starting that joiner resumes it.

**Cause.** The second fix of [members-10](bug-members-10-stopped-joiners-are-seated.md) clears `hasNewSeat` after the first joiner's first epoch, even without a vote.
`checkAdmission` then accepts a heartbeat that is up to two epochs old when the seat begins.

**Invariant.** No evidence shows that a joiner will run in a later epoch. So an admission must leave the root a quorum without the joiner wherever a release can restore a spare vote.

**Failed attempt.** In place of `hasNewSeat`, a heartbeat was refused above the minimum of seats if an admission would raise the root quorum and a release would lower it.
No stop then halted the root in the test below, and the package's other S13 and S15 tests passed. But one of 5 validators that sends only heartbeats is never released,
and blocked the admission of a running joiner. `TestS13FifthThatSendsOnlyHeartbeatsBlocksNoAdmission` fails with that rule.

**First fix, since replaced.** `checkPendingRelease` defers an admission that would raise the root quorum above the running validators, while a seated validator neither votes nor sends heartbeats
and the limits allow a release. A recent release does not end the wait, because it stops counting after a window. A returner in the queue that exhausts the limit does, because only its admission permits the next release.

Two faulty validators can alternate their heartbeats so that one always seems dead. The wait therefore ends a window and two cohort rotations, or 16 epochs, after the joiner entered the queue.

**Cost.** A rule of format 3 changes. A network without a spare root vote can take up to 16 epochs longer to gain one from joiners, and a faulty fifth can cause that delay.

**Tests.** `TestS13JoinerThatStopsBesideADeadSeatTakesNoRootQuorum` and `TestS13ReleasePrecedesAnAdmissionWhoseVoteTheRootWouldNeed` failed before.
`TestS13FifthThatAlternatesHeartbeatsBlocksNoAdmission` and `TestS13ReturnerWaitsForNoReleaseThatItPrevents` check that the wait ends.

## Four or seven seats

**Symptom.** With 3 of 4 or 5 of 7 running, a joiner that stopped after its admission still halted the root.

**Cause.** A release alone would not lower the quorum, so it followed the admission, and the root needed the joiner in between.

**Fix.** The joiner waits there too, and `releaseReplacedMember` releases the absent validator in the block that admits it. The limits are those of a release after the admission.
The seats, the quorum and the cohort keep their sizes, so the cap on a cohort does not apply. With that cap, `TestS15NetworkOfUnderTenSeatsReplacesEveryDeadFounder` failed.

**Cost.** A rule of format 3 changes. Such a joiner gets its seat 9-12 epochs after the failure. Its earlier seat gave the root no spare vote.

**Tests.** `TestS13StoppedJoinerTakesNoRootQuorumFromFourOrSevenSeats` and `TestS13JoinerReplacesADeadFounderInOneClosingBlock` failed before.
On real processes, killing the joiner at its admission halted 3 of 4 founders before this fix, and not after it (one run each). The tester's script passes.

## Failed attempt to remove the deadline

The joiner waited only for validators that had been silent ever since it entered the queue. A heartbeat removes a validator from that set for good, so the wait needs no deadline.
But a validator that fails during the wait is then ignored, and the root lost its quorum in `TestS13JoinerWaitsForTheReleaseOfAValidatorThatDiedAfterItsJoin`, among other tests.
Until its window ends, such a failure looks like a faulty validator's pause between heartbeats. So a rule that waits for every failure needs a bound, and the deadline stays.

## The root omits surplus seats

That left a joiner beside a validator that sends only heartbeats, and three more cases. All the fixes above tried to predict whether a joiner will run. The real cause is that
every seat was a root seat, although the fifth and sixth raise the quorum and tolerate no further failure.

**Fix.** A root of all seats omits new and non-voting validators, down to 3f+1. Each omitted seat lowers the quorum by one, so the rule cannot cost a quorum, whoever it omits. A joiner never
raises the quorum above what ran before it. The wait for a release, its deadline and the combined release and admission are deleted.

| Option | Result |
|---|---|
| Omit up to 10%, as a sampled root does | Rejected on paper. Members of a stalled committee look like non-voters, and omitting three running ones lowers the quorum by two. |
| Keep a joiner out until its first vote, without a limit | Rejected on paper. Light validators never vote in a shard, so they would raise the attackers' share of the root. |
| Rank the non-voters only by heartbeat | Built first. A stopped joiner stalled the committee of a single founder, and the root then omitted the founder. An omitted validator now stays omitted until it votes. |

**Cost.** A root of 6 with two non-voters has the safety margin of a root of 4. While it omits any of 3f+3 seats and under 2f+3 run, the next joiner waits for a release or a return.

**Test.** `TestS13NoScheduleOfStoppedJoinersTakesTheRootQuorum` covers 1-9 founders with a bare quorum, and three joiners that never vote or one that stops later.
Its first version also stopped a joiner that had voted after the next admission, and lost the quorum with 3 of 7 failed. That is an ordinary failure in a root without a spare vote.
