# load-5: One shard's movers kept another shard stalled for a full epoch

An independent tester (a model) saw a repair come 30 s late, with short epochs. Reproduced in a test of the root chain.

**Cause.** An epoch waits up to 8 short epochs for a next committee without a quorum of holders ([K10](bug-k10-slow-movers-block-reshuffles.md)).
That time counted from the end of a full epoch, even while another shard was stalled and needed the rotation. In production
a full epoch lasts 30 minutes, and one outage can cause both conditions.

**Fix.** The wait also counts for as long as another shard has had no block. In the test, with epochs of 16 minutes and short ones of 16 s,
the reshuffle came after 17.6 minutes, and now comes within 2.4.

**With a cheating fifth.** Faulty leaders can make a shard `slow`, or `stalled` for a few terms, but its next block restarts this count.
The draw, and the bound on short epochs in a row, are unchanged.

**Cost.** While a shard is stalled, the waiting one is throttled and paused earlier.

**Rejected.** Closing the epoch at once would pause a running shard for a draw that may not repair the other. So a repair can still wait for 8 short epochs.

**Test.** `TestRepairOfAStalledShardWaitsOnlyShortEpochsForAnotherShardsMovers` failed without the fix.
