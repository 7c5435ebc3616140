# operator-24: the lookup at a start timed out on an old network

- **Found by** an independent tester (a model) of restores, on real processes, in [the first fix for operator-19](bug-operator-19-head-check-omits-joiner.md).
- **Symptom.** In epoch 308, with a round trip of 100 ms, reverted founders finalized a second chain beside a joiner in their `bootstrap_urls`.
- **Cause.** The lookup verified every transition since the genesis, 16 per request, and has 2 s.
- **Fix.** Every lookup of a validator with a root state starts from the root committee of that state's epoch.
- **Test.** `TestLookupVerifiesNoTransitionBeforeTheHeadEpoch` failed before. In the tester's script, the lookup timed out before (one run), and took 0.3 s after (two runs).
  All three kept the payment, because the second fix for operator-19 also finds that joiner.
- **What remains.** A snapshot that is itself hundreds of epochs old can still exceed the 2 s. The joiner's dial then needs only one proof.
