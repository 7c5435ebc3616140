# public4-7: captures stopped after the seventh

**Found by** an independent tester (a model), at format 4.

**Symptom.** With a fee and the default reserve, a hold of 24 hours was captured for 7 minutes, and then not until its end.

**Cause.** Each minute's capture took one of 8 fees, and the last is kept for the end.

**Fix.** The seller spreads the reserve over the hold's remaining time and amount, and uses its first half also when requests pause. [The states of a paid request](../decisions/paid-request-states.md) has the options that were rejected.

**Cost.** With the default reserve, a busy hold of 24 hours is captured about every 3 hours (simulated), or after each eighth of its amount.

**Tests.** `TestCapturesContinueForTheWholeLifeOfAHold`.
