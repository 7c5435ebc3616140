# clients-11: a stalled shard made a gateway refuse the payments of healthy ones

**Found by** an independent tester (a model) of the gateway and clients. The fix of [clients-5](bug-clients-5-gateway-stream-as-batches.md) caused it, so no release had it.

**Symptom.** While one committee was stalled, a caller of `SubmitBatch` got `busy` for other shards.

**Cause.** A batch kept the quota of all its transfers until the call ended, and one transfer of the stalled shard kept the call open.

**Fix.** Batches and streams share the code that frees a transfer and its quota at its last event.

**Test.** `TestStalledTransferHoldsNoQuotaOfTheOthersInItsBatch` fails without the fix.
On real processes, 435 of 2,200 payments of a healthy shard were `busy` before the fix, and none after it (one run each).
