# N13: A restart dropped final blocks from every archive

Found by an independent tester (a model), in the part "history". After `cluster down` and `cluster up` with short epochs, paid
transfers had no proof or history (`restart-loses-archived-blocks.sh`).

**Cause.** The recorder buffered up to 32 blocks, and the block store pruned by checkpoints without asking it.

**Fix.** The archive computes the heights that it must hold and has not synced. The block store keeps those, and everything until
the archive has said so. A refiller closes each gap: from another holder, or else from the block store, with the proof of the next
segment. The recorder also writes at each checkpoint and when its shard stalls, and buffered blocks are served.

**Cost.** Up to one more segment file per checkpoint. Holder lists are written at once, not every 32 root blocks. Unarchived blocks
keep up to `max_archive_mib` of a shard's log. A member that is not one of the 16 holders deletes without waiting for them.

**Tests.** `TestBlocksThatNoShardReportsAreArchivedFromTheBlockStore`, `TestFailedWritesOfAllHoldersLoseNoBlock`,
`TestRetainedBlocksOutlastPruningRestartsAndTheHandover`.
