# Members of a slow network voted out each new leader

Found by a developer (a model), when `TestL5NetworkWithLongAndUnevenDelaysKeepsPaying` failed after an unrelated change.

**Symptom.** With delays of 0.3-1.3 s, a shard finalized 14 blocks in 30 s. The test requires over 15. Figures are simulated.

**Cause.** The root needed about 20 s to adapt its timeout. Members then voted out the new shard leader after 500 ms of silence, and its certified
blocks were dropped. Their timeout grew only after that second failed term.

**Fix.** A member suspects no silence that is shorter than the last interval between final root blocks, up to 2 s.

| Rule | Seeds of 80 that miss the test's limit | Fewest blocks |
|---|---|---|
| Before | 5 | 13 |
| The shorter of the last two intervals. It misses the votes just after the stall | 2 | 13 |
| The last interval | 1 | 15 |

Seeds that still failed had [another cause](bug-load-6-term-expires-before-it-is-final.md).

**Cost.** After a slow root view, a dead shard leader is suspected up to one root block later.

**Test.** The test above, unchanged.
