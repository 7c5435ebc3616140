# merchant4-1, public4-1: requests that a crash or a full disk interrupted were charged

**Found by** an independent tester (a model), at format 4.

**Symptom.** After a kill with 20 requests in their handlers, a seller captured 105 for one response of 5. On a full disk it captured 10 requests that had ended with 500, and answered 503 until a restart.

**Cause.** The voucher's record charged the price, and only a later record refunded it. A store never recovered from a failed write, and periodic captures needed it.

**Fix.** The voucher only reserves the price. The charge is written before the first byte of a successful response, which is withheld if that write fails. A failed store rewrites its log each second, and captures ignore it. Unfinished requests in a directory of format 4 are free. [The states of a paid request](../decisions/paid-request-states.md) has the options that were rejected.

**Cost.** One more write for each request, and a power loss can drop the last second's charges.

**Tests.** The kills in `paidconformance.test.js`, `TestFailureOfEachDiskOperationChargesOnlyServedRequests`, `TestServerCapturesWithAFullDiskAndServesOnceItHasSpace`, `TestDirectoryOfFormat4Continues`, and their counterparts in `paidserver.test.js`.
