# x4026-3: the TypeScript seller charged a 500 after `end` had thrown

**Found by** an independent tester (a model).

**Symptom.** `response.end(42)` threw, the error handler answered 500, and the price was captured. Format 4 did not charge it.

**Cause.** The charge preceded the call, and nothing reverted it.

**Fix.** A first call that throws before any output reverts its charge, in the same synchronous step.

**Cost.** One more record for such a call.

**Tests.** "a failure after an invalid call of the response costs nothing" in `paidconformance.test.js`.
