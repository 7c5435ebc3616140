# A missing segment of the transition log shifts every epoch

- **Found by** an independent tester (a model), from reading the code.
- **Cause.** The log was indexed by record order, so the validator served each transition for a wrong epoch.
- **Fix.** A log with a gap is set aside and fetched again.
- **Test.** `TestMissingTransitionSegmentShiftsNoEpoch`.
