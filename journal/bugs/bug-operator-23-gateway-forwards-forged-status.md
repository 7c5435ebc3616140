# operator-23: a gateway passes on a forged status

- **Found by** an independent tester (a model) of clients' histories with cheaters, on real processes.
- **Symptom.** With one lying validator of eight, an honest gateway answered `STATUS_SETTLED` for 17 of 232 overdrafts. It also passed on false rejections and expiries. Verifying clients were not affected.
- **Cause.** `client/forwarder.go` returned one validator's answer to `Submit`, `AwaitStatus`, `SubmitBatch` and `SubmitStream` without checking the status against its proof. A validator that routes a request does check it.
- **Fix.** The gateway serves the four calls itself, with a validator's request parsers and the Go client's verification, instead of forwarding bytes. Reasons, tokens and heads' heights come from the proofs. It confirms `invalid` itself. After a false answer, an error or an early end, the unfinished transfers go to another validator, and no `committed` event is repeated. A `SubmitStream` [ends instead](bug-clients-5-gateway-stream-as-batches.md).
- **The same mistake elsewhere.** `GetGenesis` was one validator's answer, and is now the gateway's own genesis. A validator could also give a false `fee` or `network_id`, a false or old head of `GetFinalBlocks`, and `invalid_argument` or `not_found` for a valid read. The gateway now checks those. What remains has no proof, or is encoded data that a validator's caller must verify too; [the API page](../../docs/api.md#what-a-gateway-verifies) lists it.
- **clients-10.** Another independent tester (a model) found that the fix passed on a true `settled` event in place of `committed`. That is now a false answer (`TestGatewayPassesOnNoSettledEventInsteadOfACommittedOne`, which failed before).
- **Cost.** The gateway verifies each proof. That was not measured.
- **Tests.** `TestGatewayPassesOnNoForgedStatus`, `TestGatewayPassesOnNoForgedGenesis` and all 28 cases of `TestGatewayGivesTheProvenStatusDespiteALyingValidator` fail without the fix. So do `TestGatewayPassesOnNoForgedFeeOrNetworkID`, `TestGatewayPassesOnOnlyTheProvenHeadOfFinalBlocks` and `TestGatewayPassesOnNoForgedRefusalOfAValidRead`. The tests of forwarding now call `GetEpochState` instead of `GetGenesis`. The tester's script gave 0 false statuses of 960 (four runs).
