# A leader that served only escalations of a few payers kept its term

Found by a developer (a model), when a fault test failed for other seeds.

**Symptom.** A leader dropped every forward. With 32 accounts it stayed for 2.0-8.5 s, and in 2 of 24 seeds kept its trust (simulated).

**Cause.** A member excused every omitted transfer whose payer had one in the last 12 blocks, because the leader might have refused it as that payer's excess.
Escalations alone served most payers that often. The member also judged only the first omitted transfer of each block.

**Fix.** The exemption no longer covers a transfer that the member sent two rounds ago and that the leader has not refused. Each omitted transfer is judged.
The leader now stays for 1.5-1.8 s and loses trust in 24 of 24 seeds, with 32 accounts and with 8. Judging each transfer alone gave 1.5-3.0 s.

**Cost.** A lost forward of a recent payer now counts against the leader, as that of any other payer already did.

**What remains** belongs to [K28](bug-k28-unproven-leader-faults.md): a leader can refuse the transfers instead of dropping them.
`TestLeaderThatRefusesMostTransfersOfEachPayerIsReplaced` is expected to fail.

**Tests.** `TestL3LeaderThatServesOnlyEscalatedTransfersLosesTrust`, whose case of 8 payers was an expected failure,
`TestL3ServedPayerExcusesOnlyARefusedTransfer` and `TestL3BurstOfOnePayerAtEveryMemberCausesNoWithholdingVote`.
