# K23: a second process with a live key can sign (open)

- **Found:** known from the journal. An independent tester (a model) of the operator's tools also saw a duplicate start while the
  original's `fsync` took 1 s, and once under CPU overload. It then replaced the registered address.
- **Cause.** A lease counts for 2 s by the wall clock, and is renewed on the root loop. The absence of a report counts as the absence
  of a duplicate.
- **Failed attempt.** A cloned machine has the original's lock ID, which disables the detection. Treating overlapping leases of one lock
  as a conflict was too late: the clone had caught up before the original's next renewal. It was reverted.
- **Open.** A paused original cannot be told from a dead one, so a longer lease only moves the limit. A fix needs the chain to fence
  the old process, and was not attempted. `TestSecondProcessSignsNothingWithAnotherClockOrAClonedLock` is expected to fail.
