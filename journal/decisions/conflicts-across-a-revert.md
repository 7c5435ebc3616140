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
| A quorum's resumption certificate in the chain voids the conflicts before it | It needs no clock. But a penalty must then wait for several honest leaders, or be reversible. Not built. |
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
| Replay the lost chain to members whose clocks were reverted too | **They can sign a conflict** in the one view that it chooses. This is the known issue reverted-clocks. |
