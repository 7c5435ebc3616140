# x4026-2: a body that was delayed until the last capture made its work free

**Found by** an independent tester (a model).

**Symptom.** Twenty handlers ran and succeeded after their hold's last capture, in both languages. Format 4 charged them.

**Cause.** The last capture released the reservations, and nothing stopped the requests.

**Fix.** A body that is incomplete a quarter of the margin before the last capture fails: Go returns a read error, and TypeScript closes the connection. Go also cancels the handler's context at the last capture, and fails reads after the context's deadline.

**Cost.** An upload near the end of its hold has 2.5 minutes less by default (computed). A handler that takes over a quarter of the margin can still be unpaid, because charging it in advance could charge a failure.

**Tests.** "a body that is delayed until the last capture does not reach the handler" in `paidconformance.test.js`. `TestHandlerThatOutlastsTheLastCaptureIsPaid` is expected to fail.
