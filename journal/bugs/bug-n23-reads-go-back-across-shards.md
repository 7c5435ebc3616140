# N23: reads go back across shards

Found by an independent tester (a model). A client read a credit, and then the payer without the debit.

**Cause.** The session and the checker kept a root height for each shard.

**Fix.** One root height, which every verified proof raises. A read may wait for its node to reach it.

**Test.** `TestS11RootHeightOfOneShardBindsAReadOfAnother`, and the checker's case of non-monotonic reads across shards.
