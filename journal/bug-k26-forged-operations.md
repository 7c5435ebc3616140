# K26: forged operations delay key generation, and leaders hold back seeds (partly open)

**Known** from the journal.

**Cause.** A leader verifies 8 operations for a block, starting at a random sender, and each leader must find the forgers anew. A key
dealing or confirmation waited in that queue.

**Fix.** Dealings get the first 4 checks, one for each sender. Only a key's holders can submit one, so a cheating fifth wastes about a fifth of
those. A leader proposes the confirmation that it has recovered itself, without the pool, as it already did for complaints.

**Cost.** While dealings are pending, other operations have 4 checks in a block instead of 8.

**Tests.** `TestS14ForgedProofsDelayNoKeyDealing` and `TestS14LeaderRecordsAConfirmationThatNoPoolHolds` failed before.

## What remains

- Proofs, joins and heartbeats still wait about 25 s behind 800 forgers (computed). `TestS13ForgedProofsDoNotHideAValidOne` shows that they arrive,
  and `TestS13ForgedProofsDelayNoValidOne` is expected to fail. A fix needs a penalty for the forger, which is a new kind of proof.
- Eight faulty root leaders in a row can hold a seed back until another key may sign it, which is a new draw: 0.01% of epochs of 8 s if 31% of the
  leaders cheat (computed in `root-long-runs.md`). The chain cannot tell a withheld seed from a key whose holders are gone, and without
  the replacement such a key would stop rotation for good. No fix was built.
