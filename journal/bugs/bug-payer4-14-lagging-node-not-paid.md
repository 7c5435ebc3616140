# Through a lagging node, a paid name exited with 1 and a paid row was `unpaid`

Found by an independent tester (a model).

**Symptom.** A node that was cut off for under 10 s showed neither the funds nor the payment.

**Cause.** A refusal was final on a proof that could be 10 s old. The ledger checks a signature, but nothing checks a refusal.

**Fix.** `orders.GetStartBound`: a refusal needs a root time above the local start time plus the 2 s by which a leader can stamp ahead, and above that of the call's first proof. The second part makes a cut-off node useless even if the local clock is slow. Both clients apply it to `ChargeError` and to uncovered fees, and payouts to `unpaid`.

**Cost.** About 2 s for each refusal. A slow clock together with a node that keeps following the chain at a distance still passes; only a transfer could tell them from a current node.

**Tests.** `TestOrderIsRefusedOnlyByAProofFromAfterItsStart`, `TestLaggingNodeProvesNoRowUnpaid`, and "an order is refused only by a proof from after the call's start" in TypeScript.
