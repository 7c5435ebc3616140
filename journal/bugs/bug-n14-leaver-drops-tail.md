# N14: A leaving holder never archived its last blocks

Found by an independent tester (a model), in the part "history". With short epochs and no fault, some blocks were in no archive
(`leaver-drops-archive-tail.sh`).

**Cause.** The recorder wrote a short run only on seeing the term's last block, which a closed replica may never report. The shard's
data was then deleted.

**Fix.** That of [N13](bug-n13-restart-drops-blocks.md). A former shard loses its snapshots as before, and its block log once the archive
needs none of it.

**Tests.** The case "closing blocks" of `TestBlocksThatNoShardReportsAreArchivedFromTheBlockStore`, and
`TestRetainedBlocksOutlastPruningRestartsAndTheHandover`.
