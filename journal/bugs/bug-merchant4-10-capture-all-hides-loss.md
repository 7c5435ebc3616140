# merchant4-10: `CaptureAll` succeeded although nothing was collected

**Found by** an independent tester (a model), at format 4.

**Symptom.** A hold was voided while its seller was down. After a start within the margin, `CaptureAll` succeeded with 0 of 100.

**Cause.** A closing hold that was absent counted as closed by its own last capture. A loss was also kept only in memory, so a restart hid it. And each language ignored the other's directory.

**Fix.** Only a proof counts as collected. The seller stores the transfers of its last capture and asks for their outcomes. A loss stays in the hold's record until `CaptureAll` has reported it. A directory of the other language is refused.

**Tests.** `TestLossOfAClosingHoldIsReportedAfterARestart`, its counterpart in `paidserver.test.js`, and the last two cases of `paidconformance.test.js`.
