# merchant-8: a retired shard's lost blocks blocked every history of a new gateway

**Found by** an independent tester (a model). No release had it.

**Symptom.** A committee retired, and its last blocks left the archives. A new gateway was ready, but no history reached its last page, even of a new account.
A feed with an event in that shard ended with `incomplete`, and had no cursor to go on.

**Cause.** A gap ended only at a stored block, and a retired shard makes no further one. So no backfiller asked the archive or a peer, and a page waited for the follower.
A gap within 64 blocks of the newest stored block also counted as recent, which it then stayed for good.

**Fix.** The proved head of a retired shard ends a gap, once it is as old as 64 idle blocks. That gap is filled, reported and skipped like any other.
The head is not stored: each start proves it again, so the store's format is unchanged. Such a gap stops failing `/ready` after the retention time.

Reading the code showed a second fault. With `--account`, the store never learned which shards are inactive, so `/ready` waited for their blocks.

**Tests.** `TestLostBlocksOfARetiredShardAreAGapUntilAPeerFillsThem` and `TestProgressIgnoresAnInactiveShardWithAndWithoutAFilter`. Both failed before.
