# operator-19: the head check omits a validator that joined after the snapshot

[One signed head poll](../decisions/head-poll.md) has since replaced the head check.

- **Found by** an independent tester (a model) of restores, on real processes.
- **Symptom.** Four reverted founders finalized a second chain beside a running joiner that held the lost blocks. The joiner then panicked. With `data/` deleted, as the manual says, there was no fork.
- **Cause.** The check asks the validators of the snapshot's registry. The lookup through `bootstrap_urls` began only after 3 s without a block.
- **Changed.** The joiner exits with a message in place of the panic. `TestJoinerStopsIfALaterRegistryLacksItsID` panics without that guard.
- **First fix.** At its start, a validator asks all configured `bootstrap_urls` for a later epoch, for up to 2 s. Its own check waits for that as for a silent validator.
  With the joiner listed, the tester's script lost the payment before, and kept it after (one run each). `TestS6HeadCheckWaitsForAPendingLookupUntilItsTimeout` covers the wait; only the script covers the lookup.
- **Cost.** A URL that does not answer can delay a halted root as an absent validator does.

## Second fix: a joiner that is not listed

The reverted validators could tell the difference: the joiner dialed them every second, and they refused its key.

Until it has caught up, a validator now completes that handshake, and asks for a finality proof of its own epoch, which it can verify. A later proof ends every head check, as one from
a registered holder does. While it then stalls, it asks for blocks too, until its registry lists the joiner. The joiner's side and the messages are unchanged.
A checker whose head is at least 10 s old keeps its check open for 2 s after its start.

- **An attacker** needs no registered key for this. It can deliver one response per second on each of 8 connections, and 512 KiB/s of large ones in total. It learns the validator's epoch and height.
  It cannot forge a proof. It can occupy the connections, which leaves only `bootstrap_urls`. Unlike a registered peer, it is not throttled for a forgery beyond its connection.
- **Cost.** In 36 simulated restarts of all validators, the last one had caught up after 2.1-7.6 s with the wait, and after 0.4-4.3 s without it.
  The `kill-all` scenarios stop the validators for under 10 s, so they do not measure the wait.
- **Tests.** `TestS6RevertedQuorumContinuesTheChainOfAJoiner` was an expected failure; its model of the transport now probes. `TestS6RevertedQuorumWaitsForTheDialOfAJoiner` forks for 2 of 3 seeds without the wait.
  `probe_test.go` covers the real transport. With an unlisted joiner, the tester's script lost the payment before (one run), and kept it after (three runs).

| Failed attempt | Result |
|---|---|
| The wait after every start, which reads no clock | `TestS6AllValidatorsRestartAfterPowerLoss` missed its limit of 5 s. |

## What remains

| Case | Could a node tell? |
|---|---|
| The joiner reaches no reverted validator within the 2 s, and is not listed | No. The inputs equal those after a power cut at the time of the snapshot, as in [K1](bug-k1-rollback-forks.md#what-remains-and-why). |
| The snapshot seems under 10 s old, as with reverted clocks, and the root resumes before the dial | Yes, by the failed attempt above. `TestS6QuickRevertWaitsForTheDialOfAJoiner` is an expected failure (K1). |
| Other unknown keys occupy the 8 connections of each validator that the joiner dials | Only by serving any number of them, because the joiner's key looks like theirs. |
