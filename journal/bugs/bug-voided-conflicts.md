# voided-conflicts: a fifth escaped its penalty by reporting restarts

**Found by** an independent tester (a model) of the fix for reverted clocks.

**Symptom.** Once 14 of 100 root members had restarted, at any earlier time, a faulty fifth could equivocate, record its own 20 start notices, and so void the proof.

**Cause.** An [incarnation](../decisions/conflicts-across-a-revert.md#reverted-clocks) ended when a third had a notice in it. Notices from before the conflict counted too.

**Fix (version 5).** Each block with a notice ends an incarnation, and an ended one stays valid until a third has a notice since it *began*. An incarnation that a lost chain can name began before
the revert, so all notices after the revert count against it, and the safety argument is unchanged. The state has no field for ended incarnations. They are entries of the list of notices, with a validator id outside the registry.

Two more rules follow:

- A notice may name any valid incarnation that began after its sender's last notice. With only the current one, each recorded notice would invalidate all that are in flight. With any, a faulty leader could replay an old one.
- The two statements of a conflict may name different valid incarnations. Otherwise a shard leader would escape by building on root blocks before and after its own notice.

| Rejected | Why |
|---|---|
| Also accept a proof whose parent is among the last 128 root blocks | A shard's conflict names no root block. |
| Let notices expire | A fifth still escapes after any recent rolling upgrade, and safety would depend on how fast notices are recorded. |
| End an incarnation at a fifth, and void it at 47% | It protects honest validators only against a faulty fifth, and a sampled root may have more. |

**Cost.** The state keeps at most 4,096 ended incarnations, which is 143 kB (computed). Faulty members can add one in each block, so a proof is certain to be valid for only 4,096 blocks, about 17 minutes,
instead of 8 epochs. Honest members submit a proof when they see the second signature.

**Tests.** `TestS13EarlierRestartsOfHonestMembersVoidNoConflict` (both versions), `TestS13ConflictNeedsTwoValidIncarnations`, `TestS13NoticeOfAnEndedIncarnationCountsOnce`,
`TestS13RepeatedNoticesBoundTheStateAndVoidOnlyOldConflicts` and `TestS13StartsOfVersion4CountInVersion5`. `TestS13RestartedValidatorsWithRevertedClocksGetNoPenalty` passes unchanged.

## U19 stays open

Two signatures on different parents, or with timestamps over 4 s apart, cost nothing. Incarnations cannot replace those two conditions, because they cover only processes that have restarted.
An honest member that resumes from a snapshot of its memory, with a correct clock, signs exactly such pairs: other parents after the divergence, and a later timestamp at it.
Its peers are in the same position, so no state shows the revert, and a rule that penalizes the pair penalizes the honest member. The equivocator gains nothing over silence, which is also free.

A conflict in the seconds after a power loss is void if a third of the notices follow it. It cannot be told from one with a lost chain.
