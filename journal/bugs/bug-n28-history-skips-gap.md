# N28 and N57: histories and blocks that have not arrived

Found by an independent tester (a model), testing the merchant's tools. A page skipped a gap that was being filled, and a dead committee blocked every history and new feed.

**Cause.** A shard at a gap left the merge, while a cursor beyond the store was refused.

**Fix.** Missing blocks stay in the merge with the latest time that they can have, and the page ends there. A feed needs only verified heads for its cursor.

**Cost and limits.** Events older than a dead committee's unserved blocks are `unavailable` from the newest cursor, because those blocks may pay any account.

**Tests.** `TestHistoryEndsBeforeEventsThatMissingBlocksCouldPrecede` covers only the store, and passed without the service's part of the fix.
`TestHistoryWaitsForAGapThatIsBeingDownloaded` covers that, and `TestHistoryAndNewFeedWorkWhileACommitteeServesNoBlock` the dead committee. Each fails without its part.
