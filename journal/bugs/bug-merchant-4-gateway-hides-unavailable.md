# Through a gateway, a stalled shard still left a payment unknown

Found by an independent tester (a model), on real processes. It is the rest of [history-10](bug-history-10-stalled-shard-blocks-late-outcome.md).

**Symptom.** `pay --record --url GATEWAY` exited with code 3 while an unrelated committee was stalled.

**Cause.** The gateway retried an unavailable segment until its caller left. The caller saw only timeouts, so its search never passed over that shard.

**Fix.** The gateway returns the block from its own store, or else passes `unavailable` on. The same tester found that one dead holder hid the gateway's
own blocks ([merchant-5](bug-merchant-5-gateway-withholds-stored-blocks.md)).

**Test.** `TestGatewayReturnsAStoredSegmentOrTheValidatorsUnavailable` failed before the fix.
