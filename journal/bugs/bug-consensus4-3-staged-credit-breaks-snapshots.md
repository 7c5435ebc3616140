# consensus4-3: one invented staged credit makes a shard's snapshots unloadable

- **Found by** an independent tester (a model), with one faulty leader among real validators.
- **Symptom.** After a retirement, every snapshot of another shard failed with `invalid Merkle path`. Members had deleted the older ones, so a restart lost the shard.
- **Cause.** The block that sees a peer shard inactive restarts that stream's hash chain, but keeps its staged entries, whose digests continue the old chain.
  A chunk omitted those digests, and the decoder derived them from the new start. Nothing checked a snapshot before it replaced its predecessor.
- **Fix.**
  1. A chunk carries the digest that its entries continue, in the field that had the stream's digest. They are equal in every other state, so no byte of another chunk changes.
     If the stream's hash does not match, the decoder takes the start digest of the cursor as the stream's. The state root authenticates both.
  2. The writer verifies each chunk. It discards a snapshot that fails, and the older snapshot and all later blocks stay.
- **Rejected.** Dropping the entries in that block, as the tester proposed, changes a state root. It would protect no running network before a day's notice and 75% of the seats,
  and the old rule would still need a loadable snapshot. The entries are harmless: a header can confirm one only with a preimage of the new chain, and the root drops them when it closes the shard.
- **Not recovered.** A snapshot that d197c9fd has written in this state lacks the old digest, and cannot load.
- **Cost (measured, one core, 750,000 accounts).** A snapshot's write took 71 ms, and its verified read takes 118 ms, which bounds the added work. That is once in an epoch or in 64 MiB of blocks.
- **Same kind, by reading.** Every other field of a stream chunk has the limits of the block that filled it, and account words of any value survive their LEB128 form.
- **Tests.** `TestSnapshotLoadsWithAStagedCreditFromADeactivatedShard` (also after the shard starts again) and `TestSnapshotThatWouldNotLoadReplacesNoEarlierData` failed without the fix.
