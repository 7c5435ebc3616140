# record4-3: a restart at a shard's last block removes its last blocks from the archive

- **Found by** an independent tester (a model), with a history checker.
- **Symptom.** The blocks were `pruned` for good, repeated orders ended as unknown, and a new gateway lacked the shard's whole history.
- **Cause.** Two parts assumed that a shard has a next block. The holder's refiller proved blocks from its block store only by the segment after them.
  The gateway filled a gap only from its end, so one lost segment hid all earlier ones.
- **Fix.** The refiller first asks the recent root blocks for a proof, and each of them proves every head. That also covers a member that was paused between its last vote and finality.
  After `pruned`, the gateway looks for earlier segments at doubling distances, for up to 5 s, and continues backwards from the first that it finds.
- **Rejected on paper.** Filling forwards from the gap's start would download a day of blocks for a gateway with a short `--retention`.
- **Cost.** A gap that nobody can fill takes up to 14 more denied requests in each retry (computed for a day of blocks).
- **Tests.** `TestLastBlocksOfAClosedShardAreArchivedAfterARestart` and `TestLostSegmentHidesNoEarlierBlockFromANewGateway` failed without the fix.
