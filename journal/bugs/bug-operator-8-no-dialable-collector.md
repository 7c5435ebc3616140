# operator-8: the root halted after all its leaders had moved

- **Found by** an independent tester (a model) of restores, in [the fix for operator-4](bug-operator-4-running-validators-cannot-answer.md).
- **Symptom.** Every validator ran, but no root leader of the epoch was at its registered address. The root stayed halted, and `validator resume` did not apply.
  If a moved member held a later notarization, the head poll did not end either.
- **Cause.** Polls and votes go to leaders, and a new address needs a root block. Relays carried only head reports, and a relay outside the root stores no notarization.
- **Fix.** While its root is stalled, a moved validator signs its address and announces it to up to 32 validators a second (`rootnode/addresshints.go`). Each answers with 16 random
  hints of its own. Other stalled validators ask the peers that they poll for blocks. The transport dials a hint after the registered address has failed.
  A hint ends when the registered address changes.
- **A cheating fifth** can withhold hints, but cannot forge one or replace a newer one. Its own hints name addresses that it could also register. A validator verifies one
  announcement per peer and second, and only the responses that it has requested. TLS still authenticates every connection.
- **Cost.** Two peer messages and signed type 17 are new. A stall adds one small query to each poll of a new peer. The load was not measured above 48 simulated validators.
- **Tests.** `TestRootResumesAfterAllItsLeadersHaveMoved`, `TestRootResumesAfterItsLeadersAreRestoredAtNewAddresses`, `TestLaterNotarizationOfAMovedMemberReachesTheRestoredOnes` and
  `TestOneRegisteredAddressConnectsAllMovedValidators` fail without announcements. With the tester's script, the root resumed after 4.6 s (one run).

## What remains

- If every validator has moved, none knows a working address of another, so no message can arrive (`TestRootResumesAfterEveryValidatorHasMoved`, expected to fail).
  An operator must supply one, by a host name or by forwarding an old address.
- With one registered address left among 4,000, a moved validator needs up to 250 s to find it, and an outbound-only one 17 minutes or more (computed).
- A hint that was signed with a clock far ahead outranks that validator's later ones, for as long as a peer keeps or replays it.
