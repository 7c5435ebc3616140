# record10-5: later responses postponed the end of a served voucher's repetition

- **Found by** an independent tester (a model) of paid requests, on real processes. It is a regression from 9d5fc95b.
- **Symptom.** 40 streams of one hold ended half a second apart. After a kill, 37 of their vouchers bought a second response, up to 24 s after their end.
- **Cause.** A hold had one time for all of its ends, so their record waited for a second without any.
- **Fix.** [Each response has its own time](bug-x402-unsent-response-not-repeatable.md), and each tick writes the record of a hold that has such responses.
- **Cost.** Up to two records for a hold's last response instead of one, without an `fsync` of their own.
- **Test.** `TestLaterRequestsDoNotPostponeTheEndOfARepetition` fails without the fix.
