# merchant4-7, public4-9: over 256 concurrent requests got 402, and used up the hold

**Found by** an independent tester (a model), at format 4.

**Symptom.** 44 of 300 slow requests ended with `stale_voucher`, and their repetitions found no hold.

**Cause.** The seller reported a limit as a stale sequence. The buyer repeated 64 times without a delay, and kept its reservation after the last attempt.

**Fix.** The limit is gone. The buyer waits for a random, doubling time before it signs again, and releases the reservation at the end. The new test also showed that TypeScript read a new hold once for each concurrent request, and answered 503 beyond 128; those now share one read.

**Tests.** The case of 300 requests in `paidconformance.test.js`.
