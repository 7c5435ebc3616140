# upgrade8-2: the two releases computed different states for the block that activates version 5

**Found by** an independent tester (a model) at 6b495b29, before any release.

**Symptom.** An outdated root member exited with `notarized an invalid block`, not with the message that asks for an upgrade. If a quorum returned to d197c9fd just before the activation,
it finalized a block that the new release refused, and neither release could continue: 2 of 2 runs.

**Cause.** The closing block set the new version in the middle of its transition. The rules after that point, which publish the next epoch's leaders, then ran as version 5 in one release and as version 4 in the other.
The tests' previous release was the same code, so they could not differ.

**Fix.** The version changes after the last rule of the block, so every present and future branch on it sees the old one. Shard blocks name their rules in the header, and have no such point.
The first leaders of version 5 are thus drawn by the rules of version 4.

**Test.** `TestS26PreviousReleaseComputesTheSameBlocksUpToTheActivation` has a hash that d197c9fd computed, and failed without the fix.
