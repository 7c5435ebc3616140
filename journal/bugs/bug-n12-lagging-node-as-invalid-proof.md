# N12: a lagging node makes a proof invalid

Found by an independent tester (a model). The example shop answered 402 to a paid request, and the feed ended.

**Cause.** A missing transition threw `InvalidProofError`.

**Fix.** A missing or invalid transition is `BehindError`, and feeds retry. A forged proof of a future epoch now gets 503, not 402.

**Test.** "a node without the transition to a proof's epoch is behind".
