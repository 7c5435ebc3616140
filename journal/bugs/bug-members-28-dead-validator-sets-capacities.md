# members-28: a dead validator set every capacity

Found by an independent tester (a model) of cheaters, on real processes.

**Symptom.** With one leader that probes and one dead founder, every running validator had the dead one's capacity of 1 kB/s.

**Cause.** Since [lead-5](bug-lead-5-unmeasured-weak-validator-leads.md), one leader measures a validator without votes. Such validators could be the whole sample for the default capacity.

**Fix.** The default is the median of the validators that two leaders have measured, and 0 without any, as at genesis. One leader's measurement counts only up to that default,
so that a dead validator does not rank above the running ones.

**Cost.** A rule of format 3 changes.

**Test.** `TestL2OneLeaderDoesNotSetTheDefaultCapacity` failed before.
The tester's script passes (one run).
