# A stalled, unrelated shard left a settled payment unknown

Found by an independent tester (a model) of client histories, on real processes.

**Symptom.** After the payer's slot had moved and the state had pruned the outcome, `pay --record --proof` exited with code 3 for as long as a third committee was stalled.

**Cause.** After a slot move, the search covers every shard in turn. It waited at the stalled one for a block after `valid_until`, and never reached the one with the transfer.

**Fix.** After four `unavailable` answers, the search passes over a segment as it does over a gap: it reads that shard forwards, and then the others. If it finds nothing,
Go repeats it, and TypeScript runs a second one that waits. This also covers a silent holder, and a stall of the payer's former shard.

**Rejected.** Concurrent searches of all shards would still wait within one shard, and their waiting reads would hold the client's four download slots.

**Limit.** `expired` still waits for every shard that may have owned the payer, because only its blocks exclude the transfer.

**Tests.** `TestArchiveSearchReadsOtherShardsWhileOneIsUnavailable` and "an archive search reads the other shards before it waits for an unavailable one" failed before the fix.
`TestArchiveSearchWaitsForAnUnavailableSegment` covers the wait. The tester's script passed afterwards (one run).
