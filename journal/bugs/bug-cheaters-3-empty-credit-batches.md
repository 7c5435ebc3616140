# A faulty leader's empty credit batches took over 1 GiB of a member's memory

**Found by** an independent tester (a model) of cheating validators, on real processes.

**Symptom.** Nine proposals of 7 MB with an unknown parent raised an honest member's peak to 1,153 and 1,662 MiB.

**Cause.** An empty batch takes 1 byte on the wire and 24 in memory. Only execution refused it, and a block without a parent is never executed.

**Fix.** Decoding refuses an empty batch, in proposals, pushes and fetched blocks alike. No valid block ever held one, so it costs nothing.
The other lists of a shard body have a small limit, or elements of at least 32 bytes.

**Test.** `TestEmptyCreditBatchDoesNotDecode`.
