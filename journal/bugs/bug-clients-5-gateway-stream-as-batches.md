# clients-5 to clients-9: a gateway relayed each stream message as a call

**Found by** an independent tester (a model) of clients' records, on real processes. The first fix of [operator-23](bug-operator-23-gateway-forwards-forged-status.md) caused all five, so no release had them.

| Id | Symptom | After the fix (one run) |
|---|---|---|
| clients-5 | A stream leaked 500 bytes for each message | The heap stayed at 4 MB over 60,000 messages |
| clients-6 | 800 messages a second exceeded a validator's request limit, ended the stream, and made other callers `busy` | All 12,000 committed, and no read was refused |
| clients-7 | With one committee stalled, 7,950 of 12,000 payments of the others expired | All settled within 0.4 s |
| clients-8 | One client's 120 slow streams took over 4 GiB | 815 MiB |
| clients-9 | A message with 1,024 long tokens exceeded the size limit of a call, and ended the stream | The stream ended normally |

**Cause.** Each message became a `SubmitBatch` call, so that it could move to another validator. The only limit was on the open calls of one stream, and it stopped the reader.

**Fix.** A stream is again one stream to one validator, and the gateway verifies its messages in order. All batches and streams share one memory limit, with a part for each shard and
a share of that for each client. A transfer beyond it is `busy`, so the reader never waits for another transfer.

**clients-13.** Another independent tester (a model) found that an idle stream then kept 30 MiB outside that limit, because its maps never shrank: 60 streams took 1.85 GiB.
They are now reallocated at half of their peak size. `TestRelayedStreamFreesTheMemoryOfFinishedTransfers` failed before.

**Cost.** After a false answer or a validator's failure, the stream ends with `unavailable` and its caller resends, as after a failure on b671b9f. `Submit` and `SubmitBatch` still move to another validator.
A validator that stays silent about a transfer of a stream is not detected.

**Not built.** Moving a stream to another validator. That one repeats the outcomes of committed transfers, and they cannot be dropped from a message, because its paths share siblings.

**Tests.** `TestGatewayStreamIsOneRequestAndContinuesBesideStalledTransfers` and `TestGatewayBoundsTheUnresolvedTransfersOfAllStreamsOfAClient` fail without the fix.
The stream cases of `TestGatewayGivesTheProvenStatusDespiteALyingValidator`, and `TestGatewayRelaysAStreamMessageThatExceedsOneBatch`, now expect `unavailable` first and the proven statuses from a second stream.
