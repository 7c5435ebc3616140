# ledger6: what a check of the fixes of moves and rollbacks found

An independent tester (a model) tried them on real processes. No find loses or invents funds.

| Id | Symptom | Cause | Fix | Test that failed without it |
|---|---|---|---|---|
| ledger6-1, beside the fix of operator5-8 | A rollback of two lost shards replayed archived blocks, and then refused with `no archive has heights` for them | It ended inside a segment, whose proof is of an undone root block. Missing segments were rebuilt only from block logs. | They are also rebuilt from the archives' blocks, by hash | `TestRollbackPublishesTheKeptBlocksOfAnUndoneSegment` |
| ledger6-2, caused by the fix of payer4-3 | A move demanded the expired blocks of a shard that had retired over 25 hours earlier | The last missing range had no end time | The export has the time of each shard's head | `TestExpiredBlocksOfARetiredShardStopNoMove` |
| ledger6-3 | The same, after that shard had started again | The missing range seemed to last until the first new block | It ends at the time of that block's parent | `TestRangeOfASegmentBoundsTheEarlierBlocksByItsParent` |

## What held

87 crash images across retirements, starts and kills exported and imported; d197c9fd wrote 59 of them. So did 45 exports from only the documented copies.
The tester only read the byte limits, the staging limit, the snapshot fix, U7, core5-2, core5-3 and core5-5, and did not check core5-1.

## Leads, by reading

- `ReadState` derives an inactive state only for the head. With backups from before a shard's new start, a rollback may go back further than it must.
- A leader that restarts from a snapshot within its term counts fewer unapplied credits than its voters. After a faulty source's pushes, it may lose that term.
- With pending keys, `--remove-validator` needs the new identity.
- A rollback drops the ban of a validator that joined after the continued block.
