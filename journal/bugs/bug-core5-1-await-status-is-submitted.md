# core5-1: a faulty member submits the transfer of an `AwaitStatus` call

- **Found by** an independent tester (a model), with a history checker and a faulty validator.
- **Symptom.** 65 of 432 transfers paid although nobody had submitted them. The callers had left the signature in the request, as the API allows.
- **Cause.** A validator passed the signed transfer to a member, and a gateway passed the request to a validator. Only the Go and TypeScript clients removed the signature.
- **Fix.** Every stream that only watches, and the gateway's proxy, remove it. A faulty entry node still sees what a caller sends it, so a caller should omit the signature.
- **Tests.** `TestWatchSendsNoSignatureToAMember` and `TestGatewayForwardsNoSignatureOfAwaitStatus` failed without the fix.
