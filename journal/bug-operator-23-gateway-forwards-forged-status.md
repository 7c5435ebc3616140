# operator-23: a gateway passes on a forged status (open)

- **Found by** an independent tester (a model) of clients' histories with cheaters, on real processes.
- **Symptom.** With one lying validator of eight, an honest gateway answered `STATUS_SETTLED` for 17 of 232 overdrafts. It also passed on false rejections and expiries. Verifying clients were not affected.
- **Cause.** `client/forwarder.go` returns one validator's answer to `Submit`, `AwaitStatus`, `SubmitBatch` and `SubmitStream` without checking the status against its proof. A validator that routes a request does check it.
- **Not tried, for lack of time.** The gateway must verify each final status, and ask another validator after a false one.
- **Test.** `TestGatewayPassesOnNoForgedStatus` is expected to fail.
