# A gateway never pruned a retired shard's payments

- **Found by** an independent tester (a model), at format 4.
- **Symptom.** A history returned a retired shard's old payments, after the newer ones of other shards had been pruned.
- **Cause.** Each shard's retention counted from its own newest block, and a retired shard makes no further one.
- **Fix.** Whenever shard 0 deletes blocks, its cutoff applies to the inactive shards too. That cutoff already excludes halts. Each shard keeps its newest block, which ends its history.
- **Rejected.** Passing shard 0's time to the retired shard's pruner would count a halt, which that shard's blocks cannot show. So would a cutoff at which shard 0 has deleted nothing, because a new gateway may still lack the blocks before a halt.
- **Cost and limit.** A new gateway downloads a retired shard's old blocks until shard 0 first deletes one. By reading, a shard that becomes active again counts its inactive time as a halt, and keeps its remaining earlier blocks for up to one more retention.
- **Test.** `TestRetiredShardIsPrunedWithShardZero` fails without the fix. It was not run on processes.
