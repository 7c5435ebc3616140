# payouts11-4: streams that a buyer had canceled caused 402s

- **Found by** an independent tester (a model) of the fix for [record10-2](bug-record10-2-cut-response-charged-twice.md), on real processes. That fix caused it, and no release has it.
- **Symptom.** After 200 streams had ended at the buyer's timeout, its next 3 requests got `402 stale_voucher` from a healthy seller, in both languages. No money was lost.
- **Cause.** Each failed body queued its voucher for a repetition, and each refusal of such a voucher used one of a request's 64 attempts. Streams that the network cuts had the same effect.
- **Fix.** Only new vouchers count as attempts. A refusal removes a reused voucher, so the caller's earlier requests bound the others. A body that fails after the caller's cancellation queues no voucher.
- **Cost.** Each body that the network cuts still costs a later request one round trip, and one request may make all of them. So does a Go body that is closed during a read.
- **Tests.** `TestFailedBodiesCauseNo402`, and "failed bodies cause no 402, and those that the caller has aborted cost no round trip" in `paidserver.test.js`. Both fail without the fix.
