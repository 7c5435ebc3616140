# N27: A validator reported busy holders as pruned

Found by an independent tester (a model), in the part "limits". One client's abandoned `GetSegment` calls made a node answer
`pruned` to the others (`archive-starvation.py`).

**Cause.** Every failed fetch ended as `ErrNotFound`, and ran for 15 s after its caller had left.

**Fix.** `not_found` needs an expired block, or a denial from each seated holder. A silent, busy or copying holder, a starting node and a
height above the node's head give `unavailable`. A fetch ends with its caller, and each client has four that ask peers at once.

**Cost.** If every honest holder has lost a block, one silent or lying validator keeps it `unavailable` until it expires.

**Tests.** `TestBlockThatAHolderMayHaveIsNotPruned`, `TestBlockThatEveryHolderHasLostIsPruned`, `TestOneCallerDoesNotStarveTheOthers`.

## N27: the client reports existing data as pruned

Found by an independent tester (a model). Four answers of one node, or a gap in a moved slot's new shard, ended a look-up.

**Cause.** The client counted answers, not nodes, and the search stopped at its first gap.

**Fix.** An archive read needs most entry nodes (in Go at most 8) to say so, and a balance is never pruned. The search also reads the other side of a gap, and the other shards. A pruned look-up takes longer.

**Tests.** These fail on b671b9f: `TestOneNodeCannotEndAReadAsPruned`, `TestArchiveReadNeedsMostNodesToDenyASegment`, `TestArchiveSearchReadsTheOtherSideOfAGap` and
`TestArchiveSearchReadsTheFormerShardAfterAGapInTheNewOne`. In TypeScript, "an archive search reads the other side of a gap" and "a segment is missing only if most nodes deny it" fail without the fix.
