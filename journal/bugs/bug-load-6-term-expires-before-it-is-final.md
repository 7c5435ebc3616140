# load-6: The root ended a term before its leader could serve it

Found by a developer (a model): `TestL5NetworkWithLongAndUnevenDelaysKeepsPaying` failed for other seeds. Figures are simulated.

**Symptom.** After a root stall on a slow network, the root ended an honest leader's term without any vote, and excluded that leader.

**Cause.** The root ends a term that has had no header for 8 s and two runs. While its timeout is too short, each run adds one block that
is not final, and up to 1 s. In a traced seed, the block that opened the term became final 18 s later, with five more. Those had
used both runs and 5 s of the deadline.

**Fix.** That deadline ends no term within 16 root blocks of its opening. A healthy root has made 32 by then, so nothing changes there.

| Rule, 160 seeds | Seeds that miss the test's limit | Fewest blocks | Mean | Seeds that lose two terms |
|---|---|---|---|---|
| Before | 3 | 14 | 24.8 | 50 |
| End it only in the first block of a run. Rejected: it also delays the deadline of a healthy root | 0 | 18 | 27.1 | 0 |
| 16 root blocks | 0 | 18 | 27.1 | 0 |

**Cost.** If the root is slow and the members cannot vote, a dead leader keeps its term for those 16 blocks. Cheating root leaders could already
fill two runs with more blocks.

**Test.** The test above now also runs the three seeds that failed without the fix.
