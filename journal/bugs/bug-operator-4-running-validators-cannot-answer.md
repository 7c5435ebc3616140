# A restored root waited for validators that ran but could not answer

- **Found by** an independent tester (a model) of the operator's tools. It comes from the fix for N2.
- **Symptom.** Over a third of the root was restored, every validator ran, and the network stayed halted until `validator resume`.
- **Cause.** Publishing an address needs a root block, so two restored members with new addresses could not dial each other for their reports.
- **Fix.** Each second, a poller also asks for every pending validator through a relay: a random reachable validator that has answered it
  directly (`rootnode/headrelay.go`). The target signs the poller's ID, its nonce and the position. A relay fetches a later block from the
  target, and the poller fetches it from the relay.
- **Why no fork.** The rule of N2 is unchanged: every validator reports after each of two new nonces. A cheating relay can drop or delay a
  report, as a network can, and the next second draws another relay.
- **Cost.** Four peer messages and signed type 16 are new. A relayed report takes at least 1 s in each of the two rounds. Relays work
  only while their root is stalled. If every validator has a new address, none is a relay. The load was not measured above 96 simulated validators.
- **Tests.** `TestRestoredMembersAtNewAddressesResume` failed before. `TestS6RelayCannotForgeOrReplayAReport` covers a cheating relay.
- **Later finds.** [operator-8](bug-operator-8-no-dialable-collector.md) and [cheaters-9](bug-cheaters-9-relayed-query-flood.md).

| Rejected | Why |
|---|---|
| Moved members skip each other | A moved validator looks like an absent holder of a later block. |

## Every validator moves at once

No process then knows a working address of another, so no message arrives, whatever the protocol. An address must come from an operator, who edits the configuration for the move anyway.
A moved validator serves its signed hint at `GET /peer-address`, and the lookup that a stalled validator sends to its `bootstrap_urls` fetches it. One such URL connects everybody.
The hint is signed because the default URLs are the founders', and an unsigned one from a faulty founder could replace the right hints of others.

| Option | Why not |
|---|---|
| A configuration key with peer addresses | It is a new interface, and needs an operator's action as forwarding does. |
| The host of a bootstrap URL | It gives neither the peer port nor the identity to expect. |
