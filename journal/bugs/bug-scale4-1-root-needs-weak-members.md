# scale4-1, the root: it nearly stops while its quorum needs weak members

**Found by** an independent tester (a model) on 1,000 validators, and isolated in the simulator. The other parts of scale4-1 are in
[quarter-cut-off.md](../experiments/quarter-cut-off.md).

**How it showed.** With a quarter of the machines cut off, the root fell from 3.8 to 0.6-1.4 blocks/s in one run, and validators began to follow it without
voting 133 times in 60 s (measured). In simulation, a root of 100 `mixed` members with 29 cut off made 11, 1 and 15 blocks in 30 s, by seed.

**Causes.** Weak members stop voting while the quorum does without them, and resume after a stall. Two mistakes made that fail.

1. Their root timeout had grown while they lagged, and stayed frozen while they did not vote. One resumed 3 s after the cut, and then waited
   14 s before it voted to end the run of a leader that was cut off. The collectors had 63 of 67 votes all that time (simulated).
2. A member stayed only if it had finalized a block itself. A slow one mostly gets the block from a peer first, and those imports counted as slow
   although their certificates held its vote. So it left after three blocks, and the root stalled again.

**Fix.** A member forgets its timeout when it stops voting. One rule now covers both ways in which a block arrives: a block with the member's own vote is no sample.
Both are local state, so a cheater gains nothing.

| Blocks in the 30 s of the cut, simulated | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 11 | 1 | 15 |
| Members never stop voting (rejected) | 16 | 1 | 28 |
| Only the timeout | 12 | | |
| Only the samples | 26 | | |
| Both | 36 | 39 | 46 |

**What failed.** Members that never stop voting fall behind by their whole inbox, and the quorum waits until they have worked through it.

**What remains.** The first stall still takes 3-5 s, and the root then runs at the pace of a machine with 0.03 cores: 1.5-2.5 blocks/s. In the first 20 s after genesis,
weak members that have not yet stopped voting hold such a backlog, and a cut stalled a root of 21 for 5-25 s even with the fix. The real run's logs do not show how many weak members its root had.

**Real processes have not confirmed the gain.** In an idle network of 21 with one committee, 6 were paused. Its two weak members kept up with 4 blocks/s once they had resumed, so the loop did not form.
The 30 s had 102, 97 and 75 blocks before the fix, and 90, 87 and 96 with it (measured, by seed, on 2 shared cores). Most of each difference is in the first 10 s.

**Cost.** None was seen: the root made 4 blocks/s before the cut in all rows. A member that resumes on a slow network may time out early, until three runs have raised its timeout.

**Tests.** `TestMemberThatVotesAgainEndsASilentLeadersRunInTime` fails without the first part, and `TestRootKeepsAdvancingWhileItsQuorumNeedsWeakMembers` without the second.
