# A restored root waited minutes for outbound-only validators

- **Found by** an independent tester (a model) of client histories.
- **Symptom.** With half of 96 validators wiped, a quarter outbound-only and all running, the network stayed halted for 55 s to over 240 s.
- **Cause.** A member that has lost its votes needs a report from every validator, and cannot dial an outbound-only one. That one reached
  each member only in its slow walk over all peers.
- **Fix.** While the root is stalled, the first query of such a member makes an outbound-only validator connect to all members, until the next block.
- **Cost.** One connection for each such validator and member. A cheating member can cause those handshakes once in any stall.
- **Test.** `TestL8RestoredQuorumReachesOutboundOnlyValidators` failed before.
