# record10-1: a Go seller's error page made it refuse the buyer's next request

- **Found by** an independent tester (a model) of paid requests, on real processes. It is a regression from d197c9fd.
- **Symptom.** While a handler that had sent a 500 was still running, the hold's next request got `insufficient_voucher`, and the buyer counted that price for good.
- **Cause.** The buyer releases a price when it has the failure's header. The seller did so only when the handler returned.
- **Fix.** A failed or withheld response ends its request before its header is sent, as in TypeScript.
- **Cost.** None known.
- **Test.** `TestFailureReleasesItsPriceBeforeItsHeaderIsSent` fails without the fix.
