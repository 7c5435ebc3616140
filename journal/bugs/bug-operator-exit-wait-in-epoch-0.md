# `exit_wait` called a healthy network offline

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Just after a move, `validator status` of an exiting validator said `61 of 61 validators would be offline`.

**Cause.** It checked the exit against the state of epoch 0, which has no votes yet. The root first checks it when that epoch closes.

**Fix.** `status` reports no `exit_wait` in epoch 0. `TestStatusReportsNoExitWaitBeforeTheFirstEvidence` failed before.
