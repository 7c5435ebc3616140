# N24: a token allows an older read after a slot move

Found by an independent tester (a model). `balance --after` accepted a replayed balance.

**Cause.** The check of a new owner ignored the token's root height.

**Fix.** The highest root height of any token binds every shard.

**Test.** `TestS11RootHeightOfOneShardBindsAReadOfAnother` covers the rule, and `stale-read-after-slot-move` the move.
