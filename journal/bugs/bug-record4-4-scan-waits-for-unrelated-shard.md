# record4-4: the scan for the debits of a moved payer waits for a stalled shard that never owned it

Found by an independent tester (a model). `pay` without a journal took 20-33 s instead of 0.5 s.

**Cause.** No proof names a former owner, so the scan read the shards one after another. Worse, it could not pass a period in which no block shows the owner without reading every shard, so it then failed until the stall ended.

**Fix.** A read that is late no longer holds up the others, and the scan reads the other shards further back. Debit indices show when nothing is missing. The start time still moves back only by proof. Go runs a second scan with a timeout for each segment, which shares the cache of the first. TypeScript has no such cache, and leaves the late read pending in its one scan.

**Rejected.** Reading stalled shards last fixes only the first case.

**Cost.** One answer timeout (TypeScript: 1 s) for each silent shard, and in Go one more. While the stalled shard does have the debit, the scan reads other shards in vain.

**Tests.** `TestArchiveScanNeedsNoShardThatHasNeverOwnedThePayer`, and the silent shard in `debitscan.test.js`.
