# limits4-2: look-ups of many pruned transfers make almost no progress

**Found by** an independent tester (a model). An earlier check had seen it once, as 68,160 look-ups that did not end after an overload (U24).

**How it showed.** A new Go client submitted 72,000 stored transfers that had expired over two minutes ago. None had an outcome after 90 s,
while the client used 2 GB and over 2 cores (measured).

**Cause.** Each transfer had a goroutine that walked through all segments of its 60 s. Each download woke all of them, and each then
scanned the cache. The TypeScript client had no sharing at all: every transfer downloaded its whole period, and hashed every transfer in it (read).

**Fix.**

- `receipt.SearchArchive` takes many queries, and reads each shard once from the newest period to the oldest. A query joins when the pass
  reaches its period, and leaves with its status. Ownership is recorded once for the pass.
- The reader has one queue and one goroutine for each shard. `Submit`, `AwaitOutcome` and `ProvePayment` all use it. Look-ups that arrive during
  a pass form the next one. The pass prefetches from random validators, as the scan of an order's debits does.
- In TypeScript, searches stay separate functions, but `SegmentQueue` serves their reads from newer blocks to older ones, so they share each
  download. Each block is indexed once.
- The scan of debits has one reader for each payer and no goroutine for each item, so it is unchanged.

**What failed.** One pass without prefetching decided 35,529 of 72,000 in 75 s (measured). The entry node held one shard, which took under 5 s.
It fetched the other's segments one at a time from peers, which send it 0.5 MB/s each. A first version judged ownership by whole segments, and a
query could then stay `pruned` in company although it was decided alone; the seeded test found that.

**Result.** All 72,000 had their outcome after 56, 31 and 46 s (measured, three runs, on 4 cores that also ran the 8 validators and simulations).

**Cost.** A look-up that arrives during a pass waits for its end, so a single one can take up to twice as long beside others.
Prefetching downloads up to 7 ranges of 32 blocks below the oldest period.

**Tests.** `TestManyLookupsShareTheirGoroutinesAndDownloads`, `TestJointArchiveSearchReadsEachSegmentOfAShardOnce`,
`TestS7JointArchiveSearchIsRightWhileSlotsMoveAndSegmentsAreMissing` and `sdk/typescript/test/segmentqueue.test.js`. They use the new interfaces,
so the first two were seen to fail with one search for each query behind those.
