# A restored root waited for validators that ran but could not answer

- **Found by** an independent tester (a model) of the operator's tools, as operator-4 and operator-6. Both come from the fix for N2.
- **Symptom.** Over a third of the root was restored, every validator ran, and the network stayed halted until `validator resume`.

## operator-4: new addresses

- **Cause.** Publishing an address needs a root block, so two restored members with new addresses could not dial each other for their reports.
- **Fix.** Each second, a poller also asks for every pending validator through a relay: a random reachable validator that has answered it
  directly (`rootnode/headrelay.go`). The target signs the poller's ID, its nonce and the position. A relay fetches a later block from the
  target, and the poller fetches it from the relay.
- **Why no fork.** The rule of N2 is unchanged: every validator reports after each of two new nonces. A cheating relay can drop or delay a
  report, as a network can, and the next second draws another relay.
- **Cost.** Four peer messages and signed type 16 are new. A relayed report takes at least 1 s in each of the two rounds. Relays work
  only while their root is stalled. If every validator has a new address, none is a relay. The load was not measured above 96 simulated validators.
- **Tests.** `TestRestoredMembersAtNewAddressesResume` failed before. `TestS6RelayCannotForgeOrReplayAReport` covers a cheating relay.
- **Open, as operator-8.** An independent tester (a model) of restores found that the root stays halted if no leader of the epoch is at its registered address. The loss of votes ends, but members
  cannot dial a collector. That needs no restore, and relays carry only reports. A fix needs signed address hints outside the chain; there was no time to build them.
  On real processes, the tester saw it when the only validator that kept its address was outside the root (2 of 2 runs), and when three slow root members
  of eight kept theirs (1 run). `validator resume` does not apply, because every validator has answered.
  `TestRootResumesAfterAllItsLeadersHaveMoved` and `TestRootResumesAfterItsLeadersAreRestoredAtNewAddresses` are expected to fail. The second also shows
  that the root resumes once the old addresses work again. In a variant of it without downtime, one moved member held a later notarization that never reached
  the others, so the head poll did not end either.

## operator-6: a join in the head's epoch

- **Cause.** The registry lists a joiner at once, but the joiner opened its peer port only once an epoch's opening state listed it.
- **Fix.** While it waits, a joiner without root data runs a transport that only answers head queries (`node/joiner.go`,
  `rootnode/joinerreport.go`). Peers identify it by its key, so it needs no ID. An outbound-only joiner dials the root members while a node
  reports a stall.
- **Why no fork.** Nobody is skipped. The joiner reports what any wiped validator would: its epoch marker and the latest verified epoch. One with
  root data stays silent until its node runs, because it may hold a later block.
- **Cost.** A waiting joiner binds `peer_listen_address`. In a stall, members log the refused handshakes of an outbound-only one that has not joined.
- **Tests.** `TestRestoredRootResumesInTheEpochOfAJoin`, on real processes, failed before. `TestS6JoinerReportsOnlyWithoutRootDataAndCountsItsMarker`
  covers the reports.

| Rejected | Why |
|---|---|
| Moved members skip each other | A moved validator looks like an absent holder of a later block. |
| Pollers skip a joiner of the head's epoch | If the head is outdated, the joiner has started since, and may be the only holder. |
| The joiner takes its ID from a node's status | A cheating node could make it store a wrong ID. |
