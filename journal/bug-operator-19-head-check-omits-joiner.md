# operator-19: the head check omits a validator that joined after the snapshot (open)

- **Found by** an independent tester (a model) of restores, on real processes.
- **Symptom.** Four reverted founders finalized a second chain beside a running joiner that held the lost blocks. The joiner then panicked. With `data/` deleted, as the manual says, there was no fork.
- **Cause.** The check asks the validators of the snapshot's registry. The lookup through `bootstrap_urls` begins only after 3 s without a block.
- **Changed.** The joiner exits with a message in place of the panic. No test covers that.
- **Not tried, for lack of time.** A lookup during the check would find a joiner that is among `bootstrap_urls`. Any other is unknown to the quorum, like the absent holder of `TestS6SnapshotsOfAQuorumKeepFinalBlocks`.
- **Test.** `TestS6RevertedQuorumContinuesTheChainOfAJoiner` is an expected failure (K1). Its control, in which the holder joins before the snapshot, keeps one chain.
