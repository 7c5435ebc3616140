# Batches that repeat a transfer took a validator out of memory

**Found by** an independent tester (a model) of cheating validators, on real processes.

**Symptom.** One API client without an account raised a validator's memory to 1,232 MiB, and one peer to 3,597 MiB.

**Cause.** A request kept every transfer of its batch in one array, but its weight omitted the copies that it ignored.

**Fix.** The weight counts every transfer of the batch.

**Cost.** A resent batch that is only partly known counts in full. One that is wholly known still counts nothing.

**Test.** `TestCopiesInABatchCountAgainstTheClient`.
