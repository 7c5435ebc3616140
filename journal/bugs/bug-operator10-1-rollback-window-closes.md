# operator10-1: a few epochs after a shard's loss, no rollback was possible

**Found by** an independent tester (a model) of the operator's tools, on 12 processes.

**Symptom.** Every holder of one shard lost its data, and the network ran on. After a few epochs, `ledger export` found no root block with a copy of every shard, so no part of the ledger could move without backups.

**Cause.** Epochs continue while a shard stalls, and a validator keeps the states that opened the last five. Then each stored root state names a head of the lost shard that no archive reaches.

**Fix.** The first save with a stalled shard also writes those five states to `root/before-stall`. A save without one removes that file, and an export reads it. A rollback can so still end at the start of
an epoch before the loss. No rule changes, and an older release ignores the file.

**Not chosen.** Keeping the root blocks of a stall needs disk space without a bound. Stopping the epochs would let one shard block every exit and repair.

**Cost.** One more copy of the checkpoint file during a stall.

**What remains.** Each shard needs a snapshot from before that root state, and the archives from there on. In a network that is older than its archives, only backups have one once the members have
replaced theirs, and the archives must still reach back to the backups. A second stall that begins before the first has ended keeps the states of the first.

**Script.** With epochs of 10 s, the tester's export failed 53 s after the loss. It now succeeded at each try up to 13 epochs later, and ended 4 root blocks earlier than an export at once (one run).

**Test.** `TestStatesFromBeforeAStallAreKeptUntilTheShardResumes` failed without the fix.
