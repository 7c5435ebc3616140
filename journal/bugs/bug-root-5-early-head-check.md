# An early head check confirmed a later start

- **Found by** an independent tester (a model) of restores, who read it in [the fix for K1](bug-k1-rollback-forks.md). Shown in a simulation, not on real processes.
- **Symptom.** A faulty member sent the checkers the proof of an earlier halt while the holder was down. The holder then started before the reverted quorum could resume,
  and the root finalized a second chain in 6 of 6 runs.
- **Cause.** A checker kept the result of a check for as long as its position was unchanged, even one that had ended by its timeout.
- **Fix.** A timeout leaves no result. Each member's request has its own timeout of 2 s, during which the checker keeps asking. A confirmation by every validator lasts 2 s.
- **Failed first.** With one round, checkers repeated their check at a first start, and one member could finish after the others had resumed. It then missed shard votes,
  and lost trust in 9 of 80 simulated networks (`TestL2FalseCapacityAndLoadGiveNoHoldOnTheLeadership`). With 2 s, no validator missed a vote in 80.
- **Cost.** Members that start at different times cause several checks, over the same connections. During a halt, a cheating member can cause one at each checker every 2 s.
- **Test.** `TestS6EarlyHeadCheckConfirmsNoLaterStart`.
