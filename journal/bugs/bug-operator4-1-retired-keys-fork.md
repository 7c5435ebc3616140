# operator4-1: a reverted quorum with replaced keys forks beside a running holder

- **Found by** an independent tester (a model) of the operator's tools, on real processes. U9 had listed the same situation as a halt.
- **Symptom.** Three of four validators replaced their keys, settled a payment, and were reverted to before the replacement. The fourth held every block and ran throughout.
  After 33 s the three started a second chain, and the payee's verified balance fell from 101 to 1.
- **Cause.** The probes of [operator-19](bug-operator-19-head-check-omits-joiner.md) covered one of four cases: the restarting side accepts a dial, and lacks the dialer's key.
  A holder that lacked the *asker's* key dropped its queries, and a dial that met an unknown key was closed.
- **Fix.** Every connection with an unknown or revoked key is now a probed peer with an ID of its own, whichever side has dialed. Both sides ask for a proof, and both answer.
  A validator that is asked about a later epoch asks back. While halted, both also serve and take blocks, transitions, checkpoints and ancestry pages, so the quorum catches up over the same connection.
  No list of retired keys is involved, so the age of the replacement does not matter. No message is new, and a holder also answers the `HeadQuery` of an older program.
- **Budgets.** The 8 slots, which anybody could occupy, are gone. An accepted connection stays in the table of handshakes, where a new one evicts the oldest of the client address that has most.
  All such peers together have one message in the inboxes, and their addresses take turns. Downloads share 1 MB/s by address, and a proof needs none of that.
- **Rejected.** Admitting `RetiredKeys` as the validator: they lapse after 8 epochs, and may be stolen. A shared rate that drops proofs: strangers could use it up.
  My first version accepted unknown keys only during a halt. But a network that has grown keeps running without the quorum of an old snapshot, which then forked beside it. Another independent tester (a model) showed that on the released program, with revoked founders (operator5-3).
- **Cost.** A halted validator gives strangers public root data at 1 MB/s, and at most every other turn of its root loop. A running one gives them only proofs, at most 200 a second.
- **What remains.** A later joiner must dial within 2 s, because a longer wait for a validator of which nothing is known would delay every restart. Strangers at the holder's own address, or at over 512 addresses,
  can evict its connection if they open that many new ones before its proof is handled. A connection that the restarting validator has dialed is never evicted at its end.
- **Tests.** `TestS6RevertedQuorumWithRetiredKeysContinuesTheChainOfAHolder` (simulated), `TestS6RunningChainShowsItsProofToARetiredKey` (real processes), `TestS6PeersWithDifferentRegistriesExchangeProofs` and `TestS6UnregisteredPeersAreBoundedButCannotExcludeAProof` (real sockets).
  The last replaces `TestUnregisteredPeersAreBoundedInCountAndBytes`, which required the ninth peer to be refused.
