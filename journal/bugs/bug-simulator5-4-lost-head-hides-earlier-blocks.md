# simulator5-4: the lost head of a closed shard hides the blocks before it (open)

- **Found by** the simulator with `--changes`, in one of about 1,000 seeds: `the archive lacks height 69 of shard 1`. Not run on real processes.
- **How it showed.** A retiring committee restarted at its close, with heights 69 to 74 still buffered. A revert of the root quorum then destroyed both voters of 72 to 74.
  The third member kept its disk and had voted for 69 to 71, but those stayed `pruned` too. Balances were right.
- **Cause.** `rebuildSegment` proves a gap only from its last block, by the next segment or by a retained root block. Neither proves height 71.
- **Extent.** It needs the loss of every copy of a later block, and costs at most the blocks that were buffered.
- **Fix.** None was attempted. The block store could keep a root proof of its newest final block.
- **Test.** `TestBlocksBeforeTheLostHeadOfAClosedShardAreArchived`, an expected failure.
