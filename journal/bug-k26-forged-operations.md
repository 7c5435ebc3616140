# K26: forged operations delay key generation, and leaders hold back seeds (partly open)

**Known** from the journal.

**Cause.** A leader verifies 8 operations for a block, starting at a random sender, and each leader must find the forgers anew. A key
dealing or confirmation waited in that queue.

**Fix.** Dealings get the first 4 checks, one for each sender. Only a key's holders can submit one, so a cheating fifth wastes about a fifth of
those. A leader proposes the confirmation that it has recovered itself, without the pool, as it already did for complaints.

**Cost.** While dealings are pending, other operations have 4 checks in a block instead of 8.

**Tests.** `TestS14ForgedProofsDelayNoKeyDealing` and `TestS14LeaderRecordsAConfirmationThatNoPoolHolds` failed before.

## The chain remembers forgers

**Symptom.** Forgers could delay proofs, joins and heartbeats under every leader. Forged proofs against the offender of a valid one were worse: the pool selected one proof
for each offender before it verified any, so a block exposed one forger instead of eight. Valid address changes and unsigned operations took checks too.

**Fix.** A leader records a forger's signed operation in its block, in the slot that the check would have filled, and voters verify that its proof fails. All later leaders check that sender last.
The pool verifies while it selects, refuses what no report could hold, and takes proofs and joins before the requests that a validator can repeat.

**Rejected.** A ban: some proofs depend on the state, as after the reuse of an ID, so a faulty leader might frame an honest sender. Memory in each leader alone: each of 2,000 candidates would need 100 blocks (computed).

**Cost.** One Ed25519 check for each pooled operation, and one byte for each validator in the root state.

**Tests.** `TestS13EachForgerDelaysOperationsOnlyOnce` and `TestS13OperationsThatNoLeaderCanReportDelayNoProof` failed before. `TestS13LeaderCannotReportAnHonestSender` covers false reports.

## What remains

- The first forgeries of 800 validators still take 100 blocks, or 25 s, and up to 800 blocks of the checks for large operations (computed). Nothing tells them from a valid proof but its verification.
  `TestS13ForgedProofsDelayNoValidOne` is expected to fail.
- Eight faulty root leaders in a row can hold a seed back until another key may sign it, which is a new draw: 0.01% of epochs of 8 s if 31% of the
  leaders cheat (computed in `root-long-runs.md`). The chain cannot tell a withheld seed from a key whose holders are gone, and without
  the replacement such a key would stop rotation for good. No fix was built.
