# K15, the root: 1 block/s while a quarter of the machines are absent

**Found by** an independent tester (a model) on 1,000 validators, and seen again in the simulator around a healing ([quarter-cut-off.md](../experiments/quarter-cut-off.md)).
All figures are simulated, by [this method](../experiments/root-path.md), with a root of 400.

**Causes.** Two loops turned one slow view into many.

1. **All three collectors of a view were absent.** Members sent their votes to the leader after half a timeout. That wait made the view the slowest of its run, and those views set the timeout.
   Such views took 1.3-1.6 s, and came up to four times in a run.
2. **A large block needed 8 of the 12 relays of each group.** With 27% of them absent, a fifth of the groups lack it (computed), and the quorum then needs every group. The repair took 0.5 s or more,
   the headers of that time made the next block as large, and so on.

**Fix.** A member waits for twice its usual time from a vote to the notarization, and for at least a round. One slow view does not change that time.
Half of a group's relays now suffice for any block. Both are local choices that earlier releases accept.

| Cut | Fixes | Fewest blocks in 5 s, before | After |
|---|---|---|---|
| 600 validators, 25% with five consecutive leaders, 17 s | Both | 7 | 12 |
| 560 validators, 27%, seed 4 | The second, with the first in both runs | 3 | 11 |
| The same, seed 1 | The same | 16 | 16 |
| 1,000 validators, 25% for 32 s, and 13 s after the healing | Both | 5 | 12 |

The first and last rows also differ in other commits. The original run with the stall after the healing was not repeated. The last row's stall came just before its healing, under a `desktop` leader
whose loop was 0.7 s behind, and that lag was not isolated.

**Cost.** A leader uploads up to half as much again for a block of over 30 kB (computed). With a third of the machines stalling, the shorter wait lost no run.

**What remains.** The moment of the cut still costs a timeout, and a nullification for each absent leader.

**On real processes the root is still slow after the healing.** One run of 1,000 at 30f427c1, with both fixes, made 2-3 blocks/s in a cut of 70 s, and **1.1-2.5 blocks/s for 50 s after it** (measured).
Only two leaders lost their runs then, so most views were slow without a timeout, which had grown to 1.8 s. About 900 snapshot downloads began in the first 25 s, and 42 validators share each host.
That points to catch-up work, but the run has no trace of the views. The simulator has small states and no shared hosts, and does not show it.

**Tests.** `TestL5AbsentCollectorsCostAViewOneRoundInEveryRun` fails without the first fix, and `TestLargeMessageNeedsOnlyHalfOfTheRelaysOfEachGroup` without the second.
