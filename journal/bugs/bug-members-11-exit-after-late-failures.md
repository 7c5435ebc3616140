# members-11: an exit after failures in the same epoch halted the root

Found by an independent tester (a model) of membership, on real processes.

**Cause.** In the fix of [members-4](bug-members-4-joiner-that-never-started.md), a vote early in the last epoch hid a later failure from the check of an exit.

**Fix.** Nobody counts as running who missed the latest sample or is in a stalled committee. That includes validators that are too slow to vote, which [can block exits](bug-members-13-blocked-exits.md).

**Test.** `TestS13ExitWaitsAfterFailuresLateInTheEpoch` failed before. The tester's script passes.
