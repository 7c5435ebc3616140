# operator-6: a restored root waited for a validator that had just joined

- **Found by** an independent tester (a model) of the operator's tools. It comes from the fix for N2.
- **Symptom.** Over a third of the root was restored in the epoch of a join. Every validator ran, and the network stayed halted until `validator resume`.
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
| Pollers skip a joiner of the head's epoch | If the head is outdated, the joiner has started since, and may be the only holder. |
| The joiner takes its ID from a node's status | A cheating node could make it store a wrong ID. |
