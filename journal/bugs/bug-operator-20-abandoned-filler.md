# operator-20: an abandoned filler skipped the head check

- **Found by** an independent tester (a model) of restores, on real processes. It is a regression from [the fix for operator-14](bug-operator-14-fillers-block-restarted-members.md).
- **Symptom.** A snapshot held a filler whose closing block a faulty leader later abandoned. After the revert, the network forked and lost a settled payment.
- **Cause.** Any filler showed a restarted member that the chain runs, even one from its own log.
- **Failed first.** A filler had to be over 16 blocks above both the final block and the member's highest one at its start. A replay of 16 fillers
  still forked, as did one of ordinary blocks with reverted clocks. The count also caused [operator-22](bug-operator-22-slow-fillers.md).

## Fix

No block shows that the chain runs, so `hasBlockSinceStart` is gone. A member without a horizon signs a poll as not blocked only after three steps, none of which reads a timestamp.

| Step | What it prevents |
|---|---|
| It has a partial result: not-blocked votes of over a third of the root for its nonce, at a view that it has reached. | One signer is honest, and the first honest one had a horizon. A replay to reverted members alone cannot even start the check's timeout. |
| It asks every validator for later blocks, for up to 2 s. New blocks do not end this check. | Honest signers may have run in a partition, without the lost blocks. |
| It has reached the highest position that the check proved. | A replay of a prefix leaves it below the holder's proof. |

Blocked votes are unchanged: each validator checks the head before it uses that result, and the checkers need the result as proof of a halt.

**A cheating fifth** can withhold its votes, but each quorum of a live chain has enough honest members for a partial result. It can stay silent or claim a later
block, which costs the 2 s. As a collector it can withhold a full result, which causes at most one check per start and epoch.

**Cost.** A collector verifies one more aggregate signature per poll, and sends one more `PollResult` to each restarted member. A member that gets no full result
while views advance dials every validator, and waits up to 2 s. Up to a third of the root can do so at once. That was not measured on a large network.

**What remains.** A holder that does not answer within the 2 s, as in [K1](bug-k1-rollback-forks.md).

| Failed attempt | Result |
|---|---|
| No poll vote of either kind before one check since the start. The prototype was a wait of 2 s, which is the check's duration with a silent validator; it asked nobody. | A restarted quorum took 4.5-4.8 s, against a limit of 3.75 s in `TestRestartWithAnAbsentMemberWaitsForOneHeadCheck`. The three cases of `TestS6ReplayedBlocksCannotSkipTheHeadCheck` whose holder is unreachable during the replay broke S6. |
| The partial result alone | `TestS6PartitionedMembersCannotConfirmAReplayedPrefix` broke S6 for 3 of 3 seeds. |

## Tests

- `TestS6ReplayedFillersCannotSkipTheHeadCheck` forked before. It signs the lost chain itself, so it does not show that one member can produce that chain.
- `TestS6ReplayToRevertedClocksCannotSkipTheHeadCheck` forked before.
- `TestS6LoggedFillerDoesNotShowThatTheChainRuns` called the removed function, and now checks the member's votes.
- `TestS6PartialResultMustBeFreshAndHaveAnHonestSigner` covers the nonce, the threshold and the view.
- `TestS6MemberBelowTheFoundPositionSignsNoPollAsUnblocked` fails without the third step.
- The tester's script keeps one chain, but is no evidence for this fix: by the tester's runs, it forks on 4183001 and already passes on 57d7a2e, which has the failed first fix.
