# operator-23: a gateway passes on a forged status

- **Found by** an independent tester (a model) of clients' histories with cheaters, on real processes.
- **Symptom.** With one lying validator of eight, an honest gateway answered `STATUS_SETTLED` for 17 of 232 overdrafts. It also passed on false rejections and expiries. Verifying clients were not affected.
- **Cause.** `client/forwarder.go` returned one validator's answer to `Submit`, `AwaitStatus`, `SubmitBatch` and `SubmitStream` without checking the status against its proof. A validator that routes a request does check it.
- **Fix.** The gateway serves the four calls itself, with a validator's request parsers and the Go client's verification, instead of forwarding bytes. Reasons, tokens and heads' heights come from the proofs. It confirms `invalid` itself. After a false answer, an error or an early end, the unfinished transfers go to another validator, and no `committed` event is repeated. A stream's messages become concurrent `SubmitBatch` calls.
- **The same mistake elsewhere.** `GetGenesis` was one validator's answer, and is now the gateway's own genesis. Still unchecked: `GetNetworkStatus`, which has no proof and includes `fee` and `network_id`; `shard` and `height` of the head in `GetFinalBlocks`; the encoded bytes of blocks, chunks, transitions and epoch states; and the errors of reads.
- **Cost.** The gateway verifies each proof and makes at least one call for each stream message. That was not measured.
- **Tests.** `TestGatewayPassesOnNoForgedStatus`, `TestGatewayPassesOnNoForgedGenesis` and all 28 cases of `TestGatewayGivesTheProvenStatusDespiteALyingValidator` fail without the fix. The tests of forwarding now call `GetNetworkStatus` instead of `GetGenesis`. The tester's script gave 0 false statuses of 256 (one run).
