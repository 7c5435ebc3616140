# Conflicts across a revert (K32)

**Problem.** After a fork, the reverted validators sign the lost chain's views and shard heights again. A cheater that kept the lost signatures had every
honest leader penalized, and the chain halted. Reading for the same mistake found a worse case: a lost key dealing, replayed where the key has other holders, has false shares and bans its dealer.

## Options

| Rule for a conflict | Result |
|---|---|
| Both messages bind the epoch's opening block | It leaves the whole epoch of the fork. |
| Both blocks have one parent | It leaves one view, where the chains diverge. There every voter has signed twice, which costs all bonds. |
| Also exempt the first block after a nullification, since a restarted member skips two runs | My first plan. The cheater replays lost blocks past the skipped runs, and so moves the divergence to any view. A shard leader could also equivocate freely in the first block of its term. |
| A halt voids all earlier conflicts | It needs no parent, but reverted clocks defeat it at every view, and a leader fakes a halt with old timestamps. |
| Forgive one conflict | The cheater can cause several divergences in a row. |
| A quorum's resumption certificate in the chain voids the conflicts before it | It needs no clock. But a penalty must then wait for several honest leaders, or be reversible. See [reverted clocks](#reverted-clocks) for a form that needs neither. |
| **One parent, and timestamps within 4 s** | The parent covers every view but the divergence, at any clocks. The revert's duration covers that one. |

Proposals, notarize votes and shard votes sign the parent and the timestamp, so a proof needs no header. That adds 38 bytes to each. Finalize votes are unchanged, because every
light client verifies them, and are no longer evidence: two of them matter only after two notarizations. A dealing now binds its holders.

A faulty leader could give the diverging block the lost block's timestamp. So a process notarizes no block, and catches up for shard votes on none, from over 2 s before its start.
The cost: a validator whose clock is ahead by more than 2 s abstains for the excess after each start, or until its clock is corrected. It was not ready before either.
I tried to lift the limit after a poll of a running root, whose signers would need a recent block. Fillers have old timestamps, so a root that notarized only those then confirmed no start.

## What a cheater can do

| Attempt | Result |
|---|---|
| Replay the lost chain up to its last block, with or without a copied timestamp | Members sign a sibling, or repeat their poll if the blocks are final. Neither is a conflict (`TestS13NoReplayMakesARevertedValidatorSignAConflict`). |
| Sign another parent or timestamp than the block has | That is no vote for the block, and no valid proposal. |
| Send such a signature first, so that members compare with it | The proposal on which a member votes replaces it. |
| Equivocate between two valid parents, or timestamps over 4 s apart | **It escapes,** in a view after a nullification, or on a parent that is over 2 s old. It wastes its own run or term, as silence does for nothing. |
| Fork the root with a third of its seats | Two notarizations on one parent are still a conflict. Such a third could always fork without one, by finalizing a view and nullifying it. No rule can do better, because it can send exactly what reverted members send. |
| Replay the lost chain to members whose clocks were reverted too | They sign a conflict in the one view that it chooses. The next section voids it. |

## Reverted clocks

With reverted clocks, the members of a root of 7 signed 10 conflicts in the diverging view (simulated). It needs no replay either: two starts from one snapshot skip the same
views, and propose on the same parent. A restarted process knows that it has started, and can draw a nonce. The question was where to put that.

| Option | Result |
|---|---|
| Each signature carries its process's nonce | Votes no longer aggregate, and an equivocator draws two nonces. |
| The leader adds randomness | A faulty leader copies the lost block's. A voter can trust only its own nonce. |
| Members vote only for exempt blocks until a final block has their nonce | Sound, but every start of the network then waits for 600 nonces, and shards wait for the root. |
| Record the quorum's signature of the restart poll | A replayed certificate makes the members sign the ordinary poll instead. A cheater can also store such signatures, and void its own conflict later. |
| Members refuse any proof from before their own start | It needs no state. But the leaders do not know who will refuse, so an old proof fails run after run. |
| Accept a proof only if its parent is one of the last 128 blocks, and follows the starts | No new header field, but proofs expire after 32 s instead of 8 epochs. |
| **Start notices, and incarnations** | Below. It delays only penalties. |

1. A process with a root seat submits one `StartNotice` with a nonce. Until a final block has it, the process proposes and notarizes no block with a conflict proof.
2. Once `2 * quorum - size` members of the root have a notice, the *incarnation* becomes the id of that block, and the notices are cleared.
3. Proposals and votes, of the root and of shards, sign their incarnation. The root records only conflicts of the current one.

That is version 4. Version 5 [counts only the notices since a conflict's incarnation began](../bugs/bug-voided-conflicts.md).

A notarization has at least that many honest signers. If they have restarted, their notices precede the proof, so an incarnation has ended since the first of them. Its successor's id
depends on a nonce from after the revert, so no lost statement names it. A replay of the lost chain's own notices changes nothing, because each member waits for its own nonce.

A leader puts no proof in the first block after a nullification. Without that, a third that cannot lead refused every block, and so never had its notices recorded
(`TestS13ProofThatRestartedMembersRefuseHaltsNothing`). A process that has just created the genesis sends no notice. Followers send theirs when they are drawn for the root, because
4,000 notices would fill the operations of 500 blocks.

| Cost | Size |
|---|---|
| A root header, shard header, proposal or vote | 16 bytes. A shard header in a root block takes 1. A compact transition now omits its network id, and so keeps its size. |
| Time until every member's start is recorded, after a power loss (simulated, one run each) | 4.0 s with 100 members, and 11.5 s with 300. Two incarnations end. Payments do not wait for it. |
| **Equivocations that escape** | Those in that time, and those whose proof is in flight when an incarnation ends. A cheating fifth can choose that moment, but only once for each 14% of the root that restarts or first gets a seat after a restart. Forgeries never escape. |

The rule of parents and timestamps stays, because it covers processes that did not restart.

### What remains

The known issue reverted-clocks now needs a third of the root that cheats or has not restarted. Those can be members that were cut off during the whole lost chain, or snapshots of memory
(`TestValidatorsResumedFromMemoryWithRevertedClocksGetNoPenalty`, an expected failure).

No rule can cover snapshots of memory and clocks. Take run A, in which the root returns to such a snapshot, and member X signs one block before and another afterwards. In run B nothing is reverted,
and X is faulty: it computes the first signature privately, and then acts as in A. Every other process has the same memory, clocks and messages in both runs, since the only trace of the lost chain
is what the cheater shows. So a rule that penalizes X in B also does in A. It would take a signal from the hypervisor, which an unprivileged process does not portably get.
