# repros-1: at a lost segment, a block scan's cursor skipped to the present

- **Found by** an independent tester (a model).
- **Symptom:** a feed from a cursor without an account met blocks that nobody has. The offered cursor skipped all later events of all shards.
- **Cause:** the client did not look for the end of the gap.
- **Fix:** it finds each shard's next stored block, with doubling steps and then by bisection, and the error names the skipped heights. A gap that reaches back before the cursor
  is that of retention and keeps growing, so the cursor then skips a further 1/16 of the remaining blocks.
- **Cost (computed):** about 2 log2(gap) requests for each shard with a gap. A few stored blocks between two gaps can be skipped with them.
- **Tests:** `TestBlockScanResumesAtTheNextStoredBlock`, `TestFeedFromOffsetsReadsBlocksThatOnlyTheGatewayHas`.
