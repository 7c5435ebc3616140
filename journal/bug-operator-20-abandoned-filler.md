# operator-20: an abandoned filler skipped the head check (partly open)

- **Found by** an independent tester (a model) of restores, on real processes. It is a regression from [the fix for operator-14](bug-operator-14-fillers-block-restarted-members.md).
- **Symptom.** A snapshot held a filler whose closing block a faulty leader later abandoned. After the revert, the network forked and lost a settled payment.
- **Cause.** Any filler showed a restarted member that the chain runs, even one from its own log.
- **Partial fix.** A filler must be over 16 blocks above both the final block and the member's highest one at its start.
- **What remains.** A faulty member can replay an abandoned closing block with 16 fillers, if it kept over a third of the root from finalizing before the revert. If the clocks are reverted too, ordinary lost blocks suffice.
- **Test.** `TestS6LoggedFillerDoesNotShowThatTheChainRuns` failed before.
- **Expected failures (K1).** In both, the holder is reachable throughout, and the faulty member withholds its blocked poll votes.
  - `TestS6ReplayedFillersCannotSkipTheHeadCheck` forks with 16 fillers, and its control with 15 does not. The test signs the lost chain itself, so it does not show that one member can produce that chain. With a replay that was 2 s slower, a member fetched the holder's blocks in time for 1 of 10 seeds.
  - `TestS6ReplayToRevertedClocksCannotSkipTheHeadCheck` forks, and its control with correct clocks does not.
