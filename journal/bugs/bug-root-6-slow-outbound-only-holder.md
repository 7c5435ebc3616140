# A reverted root forked past an outbound-only holder with a slow uplink

- **Found by** an independent tester (a model) of restores, who read it in [the fix for K1](bug-k1-rollback-forks.md). Shown in a simulation, not on real processes.
- **Symptom.** The holder's blocks or checkpoint took 6 s to arrive, and the root finalized a second chain in 6 of 6 runs.
- **Cause.** Checkers first request a small finality proof. The relays of an outbound-only validator requested only blocks.
- **Fix.** A relay that has not caught up requests the proof too, and corrects its reports when one arrives.
- **Cost.** One more request for each lease renewal, until the relay has caught up.
- **Test.** `TestS6RevertedQuorumWaitsForAnOutboundOnlyHolderWithASlowUplink`.
