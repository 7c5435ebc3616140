# x4026-1: a Go handler without a status was free after a disconnect

**Found by** an independent tester (a model).

**Symptom.** Ten successful executions earned nothing. After a half-close the buyer also read the handler's headers in a 503. Format 4 charged them.

**Cause.** A return without a status under a cancelled context counted as a failure, and that path kept the headers.

**Fix.** A disconnect reaches the handler's context only after the charge, or after half a margin. A return without a status is a success unless that context has ended or a read of the body has failed. Each withheld response loses its headers.

**Cost.** A handler continues for a client that has gone, and `http.Server.Shutdown` waits for it. A handler that ignores a failed read of its body and sets no status is not charged.

**Tests.** "a success without a status is charged after a half-close" in `paidconformance.test.js`, and `TestDisconnectCancelsAHandlerOnlyAfterItsChargeOrHalfAMargin`.
