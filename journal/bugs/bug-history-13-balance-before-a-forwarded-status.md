# history-13: a gateway answered `settled`, and then a balance without that payment

**Found by** an independent tester (a model) of clients' records, on real processes with `--network wan`. It is the rest of [N22](bug-n22-gateway-stale-answers.md).

**Symptom.** For 5% of payments, a JSON `Submit` at a gateway returned root height R, and the next `GetBalance` without tokens returned 0 at R-1.

**Cause.** The gateway forwarded statuses unread, so they did not raise its lowest root height.

**Fix.** It holds back each message of `Submit`, `AwaitStatus`, `SubmitBatch` and `SubmitStream` until it has verified and synced the message's highest root block.
The bytes are unchanged.

**Cost and limit.** It decodes each message, and verifies and syncs each root block once. That delay was not measured. A sync that hangs holds these answers back, as it does balances. A forwarded epoch state or unproven network status still raises no height.

**Test.** `TestGatewayPassesOnNoBalanceFromBeforeAForwardedStatus` fails without the fix, for three calls in each of JSON, gRPC and gRPC-Web.
With the tester's script, 0 of 120 balances were stale (one run).
