# record10-6: a proxy's refusals used up a concurrent buyer's hold

- **Found by** an independent tester (a model) of paid requests, on real processes.
- **Symptom.** A rate limiter answered half of the requests with 429. A hold for 200 requests bought 99 in Go and 146 in TypeScript. No funds were lost. d197c9fd does the same.
- **Cause.** An answer without `PAYMENT-RESPONSE` kept its price in the buyer's total, for a repetition of the voucher. Once a later voucher had overtaken that one, the price stayed there for good.
- **Fix.** A status of 400 to 499 releases the price, like the seller's own failure. That only lowers later vouchers, so a dishonest server gains nothing. If the seller has charged after all, the next request gets one 402, as after any lost response.
- **Open.** A 5xx or no answer may hide a charged response, whose voucher buys a free repetition, so it keeps its price.
  Signing an overtaken voucher's price again with a new sequence would free it. By reading, it could also take the price of a concurrent request, which would then get 402.
- **Tests.** `TestRefusalByAProxyTakesNothingFromTheHold`, whose case 502 is expected to fail, and its counterpart in `paidserver.test.js`. Both fail without the fix.
