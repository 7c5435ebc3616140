# One member's repeated refusals failed a read

**Found by** an independent tester (a model) of cheating validators, from the code. A simulated test confirmed it.

**Symptom.** One faulty member could make a routed read fail as `pruned`.

**Cause.** From the fourth attempt on, the retry waits for the next scan, and each refusal in that time counted towards the four
that fail a read.

**Fix.** An attempt counts one refusal. It has no cost.

**Test.** `TestRepeatedRefusalsOfOneAttemptCountOnce`.
