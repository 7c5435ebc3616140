# x4026-6: no buyer paid behind a free redirect of a URL with a cached price

**Found by** an independent tester (a model).

**Symptom.** After one purchase of a URL, each free redirect of it ended with 402 in Go and 307 in TypeScript.

**Cause.** A redirect counted as paid if its request had a voucher.

**Fix.** A redirect without `PAYMENT-RESPONSE` that answers a cached price is free. The buyer forgets the price, releases its reservation and follows. The server can capture that voucher, so only the same hold may pay for the target.

**Cost.** If the target needs another hold, or a browser hides the redirect, only the next call pays.

**Tests.** "a free redirect of a URL whose price is cached leads to one payment" in `paidconformance.test.js`. `TestFreeRedirectOfAVoucherDoesNotLeadToASecondHold` and its counterpart in `paidserver.test.js` show the limit to one hold, which the random dishonest servers did not detect.
