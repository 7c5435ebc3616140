# K26: forged operations delay key generation, and leaders hold back seeds (fixed)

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

## The first forgeries

**Symptom.** The first forgeries of 800 validators took the checks of 100 blocks, or 25 s, and of up to 800 blocks if they were large (computed).

**Cause.** Only its verification tells a forgery from a valid proof, and a leader verified only while it built a block.

**Fix.** A leader whose proposal reports a forger checks the pooled proofs and joins in the background, each sender's up to the first invalid one. Valid ones go first
in its next block, which verifies them again, so the results affect only the order. Each such proposal allows one check for each pooled operation.

**Rejected.** More checks in each block would delay payments.

**Cost.** Until the forgers are recorded, each leader spends one check on each: one or two seconds of CPU time for 800 (estimated). Without forgeries, nothing.

**Test.** `TestS13ForgedProofsDelayAValidOneByOneBlock` failed before. It replaces an expected failure that asked for the one valid proof of 121 in the first block, within 40
checks, which no order can give. Its background checks take almost no simulated time, and the fix has not run on real processes with enough forgers to fill a block.

**Requests.** Heartbeats, exits and address changes still waited for the reports, because attackers could have kept themselves from being recorded if those went first. Now the background
checks cover every operation, and four classes take turns: checked or not, and repeatable or not. `TestS13ForgeriesDelayNoAddressChange` failed before. A flood of valid requests halves the rate of proofs and joins.

## Withheld seeds

**Symptom.** Eight faulty root leaders in a row could omit a seed until another key signed it, which is a new draw. With 40% of the leaders (L2), that is 7e-4 of epochs of 8 s (computed).

**Cause.** The chain cannot tell a withheld seed from a key whose holders are gone, and without a replacement such a key would stop rotation for good. So some number of leaders must suffice,
and 8 did not follow from the accepted risk.

**Fix.** It is 23, the least at which 40% of the leaders succeed in under 1e-9 of epochs, the bound for forks. A root of under 67 needs only one more than its faulty members,
and at least 8. An honest run that ends after its first block counts too.

**Failed attempt.** With 23 for every root, four real validators that replaced two dead ones stayed in one epoch for 90 s in one of four runs, probably because the deaths had lost the key.

**Rejected on paper.** Root members could refuse the replacement while they know the seed, but members that differ on a notarized block could halt the root. The new key's holders could withhold
its confirmation, but outbound-only holders would learn the seed only from upcoming leaders, so that too would rest on a number of leaders.

**Cost.** After a key has really failed, a large network's reshuffle waits for at least 92 s instead of 32 s, at rounds of 250 ms (computed). Payments continue.

**Tests.** `TestS14FaultyLeadersInARowGainNoNewDraw` fails without the fix. `TestS14HonestLeaderRecordsAWithheldSeed` runs the holders too.
