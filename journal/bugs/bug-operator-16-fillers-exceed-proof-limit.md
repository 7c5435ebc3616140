# operator-16: fillers can exceed the size of a proof

- **Found by** an independent tester (a model) of the root, which counted 31,201 views in 52 s.
- **Symptom.** A fifth withholds only its finalize votes while another fifth is offline. Blocks are notarized and never final, and a proof holds at most 16,384 descendants.
  The tester reached about 11,000, and the root resumed. A halt at the limit is inferred from the code.
- **Cause.** Rounds follow the timestamps, and a filler has about that of the closing block. So fillers had no pacing, and nothing bounds their number.
- **First fix.** From 16 blocks above the final one, an honest leader proposes one filler per round. The limit is then 68 minutes away (computed), or less with faulty leaders, which need not wait.
- **Rejected on paper.** Notarizing nothing at the limit halts the root for good: restarted members abstain in the views of all existing blocks, so none of those can become final.
- **The same mistake elsewhere.** An epoch closes only after its seed, which needs final blocks. So ordinary blocks can accumulate too.
- **Second fix.** From 128 unfinalized blocks on, a member waits before it proposes, votes or times out in the first view of a run. The wait counts from the last notarization, starts at two rounds,
  and doubles with each 128 blocks. A finalization ends it. A year then adds under 4,000 blocks (computed). No rule of validity changes, so safety is unaffected.
- **A cheating fifth** cannot skip the wait, because each quorum has honest members. Nor can it cause the wait while a quorum of honest members runs, unless it leads 8 runs in a row.
- **Cost.** Restarted members abstain for about two runs, each of which can wait. The table has one simulated run for each cell, with 10 members.

| Halt | Fillers | Resumes after | Ordinary blocks | Resumes after |
|---|---|---|---|---|
| 1 minute | 202 | 8 s | 236 | 5 s |
| 10 minutes | 549 | 20 s | 753 | 26 s |
| 1 hour | 875 | 67 s | 1,114 | 246 s |

**Tests.** `TestFillersFollowTheRounds` counted 357 fillers in 20 s before the first fix, and allows 81. Its expected failure extrapolated those 20 s linearly to a day.
`TestUnfinalizedBlocksFitInAProofAfterALongHalt` replaces that part, and also requires the root to resume. Before the second fix it counted 720 blocks in minutes 3 to 6; it allows 255.
Its expected failure shows the remaining cost: after 6 minutes, all honest members have new final blocks within 16 and 30 s, against a limit of 12 s. After halts of under 20 s they need 4-8 s.
Without the wait they needed 30-34 s, so removing it would not fix this (all simulated).

## Tried alone: skip the runs of abstention

In this trial, each wait ended with two nullified runs, so that a member that started meanwhile can finalize the next block. That leaves one wait of three.
Seconds until every honest member has new final blocks, simulated, one run each:

| Halt | Fillers: without, with | Ordinary blocks: without, with |
|---|---|---|
| 6 minutes | 24, 26 | 12, 21 |
| 10 minutes | 40, 36 | 35, 44 |
| 1 hour | 98, 50 | 181, 117 |

It helps only after long halts. The rest is probably the restarted members' fetch of 500-1,100 unfinalized blocks, one by one. Fewer blocks need longer waits, unless a member's return ends the wait.
Every sign of a return that I found can be faked, or needs a budget for each member on which a quorum agrees.

## Tried and rejected: a faster fetch

That guess was wrong, at least after 6 minutes. Without any limit on block responses, the two cases of the test resumed after 14.5 s and 12.1 s, exactly as with it. With that trial too, they took 10.0 s and 12.1 s (simulated, one run each).
The waits themselves remain. A doubling has 32 runs, so each wait is about 1/32 of the halt (computed). Shorter waits need more unfinalized blocks in proportion, and a proof holds at most 16,384.

## Third fix: one block for each wait, after two empty runs

A wait was followed by a run of up to four blocks, and a restarted member needed three such runs. Now a wait permits one block, and its run then ends. Two runs without a block precede it, as in the trial above, so a member
that has started during the wait can finalize that block. Nullifications are not part of a proof, and a nullify vote is always safe. Members of both releases wait equally long, and then the larger group decides whether a run is empty.

Seconds until every honest member has new final blocks, simulated with 10 members, one run each:

| Halt | Blocks | Before | One block | One block after two empty runs |
|---|---|---|---|---|
| 6 minutes | Fillers | 14.5 | 12.5 | 10.3 |
| 6 minutes | Ordinary | 12.1 | 12.7 | 8.8 |
| 1 hour | Fillers | 61 | 59 | 16 |
| 1 hour | Ordinary | 181 | 59 | 16 |

An hour leaves 870 ordinary blocks instead of 1,114. `TestUnfinalizedBlocksFitInAProofAfterALongHalt` now meets its limit of 12 s. One wait remains, which is at most 1/128 of the halt (computed).
`TestRootResumesAfterOneDelayOfALongHalt` is its expected failure, and bounds it.
