# halt-after-revert: the proof of a closing block halted a restarting root

**Found by** `simulate --changes`, seed 820192, at 9a57582a. The other 299 seeds from 820000 passed, and so did 600 seeds from 810000 without changes.

**Symptom.** Block 17 ends the epoch and is final at 4.1 s, but every validator of 4 stays at height 16. Three of them wait for "a peer that has view 0 of epoch 1",
and the fourth for those three. No safety rule is broken.

**Cause.** The revert in the name has little part in it: the fault lists four targets, but reverts only one disk, because of the limit on faulty machines.

1. Validator 3 alone assembled the finalization of block 17. It announced the block, and lost power before its fsync. All four kept the block as notarized.
2. The others' lookups then returned the state that this block opens. The simulator gives them the newest announced state. A real lookup needs a node that has received the block, or a cheater's API.
3. A validator that knows of a later epoch ends no head poll, and signs that epoch in the polls of others. So the restarted members could not vote.
4. Only their votes could have finalized the block again. The lookup had verified its proof, and thrown that away.

Within an epoch, a proved block has the position of its own view, which its notarization reaches. Only the end of an epoch proves a position that no notarization reaches.
A transition that a peer sends before its checkpoint has the same effect. d197c9fd has the same code. One faulty member could cause it on purpose, with a finalization that only its API serves.

**Fix.** A lookup returns the closing proof with the state. While the root stalls, a member passes each known proof of the end of its epoch to consensus, as if a member had sent the certificate.
It then applies the block from its vote log, or fetches it from the other voters. A validator outside the root sends the proof to the collectors, as it does with any later proof.
No rule of the head poll or of voting has changed, and any member could already send that certificate, so the risk of a fork is the same.

**Not chosen.**

- An fsync before the announcement covers neither a cheater nor the loss of that one disk.
- Counting such a state as the closing block's own view lets the quorum finalize it again. That needs votes, which a member lacks once the lookup has made it restart with its next keys.

**What remains.** The lookup of the next keys through peers passes no proof, because the validator restarts at once. It then knows of no later epoch, but cannot vote in the old one, like an offline member.

**Tests.** All four cases of `TestRootResumesFromTheProofOfAClosingBlockThatNoValidatorHasStored` time out without the fix. They replace the expected failure of seed 820192, which passes with the fix
(simulated). `TestLookupReturnsTheProofThatHasOpenedTheEpoch` covers the lookup.
