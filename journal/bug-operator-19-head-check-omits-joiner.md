# operator-19: the head check omits a validator that joined after the snapshot (partly open)

- **Found by** an independent tester (a model) of restores, on real processes.
- **Symptom.** Four reverted founders finalized a second chain beside a running joiner that held the lost blocks. The joiner then panicked. With `data/` deleted, as the manual says, there was no fork.
- **Cause.** The check asks the validators of the snapshot's registry. The lookup through `bootstrap_urls` began only after 3 s without a block.
- **Changed.** The joiner exits with a message in place of the panic. No test covers that.
- **Partial fix.** At its start, a validator asks all configured `bootstrap_urls` for a later epoch, for up to 2 s. Its own check waits for that as for a silent validator.
  With the joiner listed, the tester's script lost the payment before, and kept it after (one run each). `TestS6HeadCheckWaitsForAPendingLookupUntilItsTimeout` covers the wait; only the script covers the lookup.
- **Cost.** A URL that does not answer can delay a halted root as an absent validator does.
- **What remains.** A joiner that is not listed, is still in the snapshot's epoch, or does not answer in those 2 s.
- **Test.** `TestS6RevertedQuorumContinuesTheChainOfAJoiner` has an unlisted joiner, and is an expected failure (K1). Its control, in which the holder joins before the snapshot, keeps one chain.
