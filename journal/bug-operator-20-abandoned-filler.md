# operator-20: an abandoned filler skipped the head check (partly open)

- **Found by** an independent tester (a model) of restores, on real processes. It is a regression from [the fix for operator-14](bug-operator-14-fillers-block-restarted-members.md).
- **Symptom.** A snapshot held a filler whose closing block a faulty leader later abandoned. After the revert, the network forked and lost a settled payment.
- **Cause.** Any filler showed a restarted member that the chain runs, even one from its own log.
- **Partial fix.** A filler must be over 16 blocks above both the final block and the member's highest one at its start.
- **What remains.** A faulty member can replay that many abandoned fillers, if it kept over a third of the root from finalizing before the revert. No test shows that case.
- **Test.** `TestS6LoggedFillerDoesNotShowThatTheChainRuns` failed before.
