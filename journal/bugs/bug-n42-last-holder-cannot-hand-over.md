# N42: The last holder could not hand over from the oldest checkpoint

Found by an independent tester (a model), in the part "disks". The shard never resumed (`last-holder-cannot-hand-over.py`).

**Causes.** No blocks were fetched across more than two checkpoint intervals, while a member may hold only the third checkpoint.
Lifting that limit was not enough: refused requests for a newer snapshot used up the receive window and the only source's rank,
so one block request went out every 3 s. Counting that source as idle for blocks did not help either.

**Fix.** Blocks are fetched from any of the root's checkpoints. Beside a stalled download they have their own window and ranking.

**Result.** The script passed on real processes, in one run of 28 minutes. [A snapshot written after damage](leads-storage.md) had a similar fault.

**Test.** `TestLastHolderHandsOverFromTheOldestCheckpoint`: 32,868 blocks from one source take about 80 simulated seconds.
