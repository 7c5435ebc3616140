# merchant4-9: the last capture charged a request that later failed

**Found by** an independent tester (a model), at format 4.

**Symptom.** A request that was in flight after half of the margin was captured, and then ended with 500.

**Cause.** The last capture included the requests in flight.

**Fix.** It includes only charged requests. A later success cannot be collected, so it is withheld.

**Cost.** A request that runs for over 5 minutes at the end of its hold gets 503.

**Tests.** `TestRequestInFlightDoesNotDelayTheLastCaptureUntilTheExpiry`, and its counterpart in `paidserver.test.js`.
