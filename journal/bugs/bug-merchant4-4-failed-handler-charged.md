# merchant4-4, public4-2: the TypeScript seller charged requests that its handler had failed

**Found by** an independent tester (a model), at format 4.

**Symptom.** A response that was destroyed before its header, or a 500 after the buyer's timeout, cost its price.

**Cause.** The response's `close` event counted as served. Go had the same mistake for a handler that returned without a status after its client had gone, or panicked after `WriteHeader`.

**Fix.** Only the first output of a successful response charges. After an early `close`, the handler has half a margin for that.

**Tests.** The first and third cases of `paidconformance.test.js`, and `TestHandlerWithoutASuccessfulResponseCostsNothing`.
