# operator-21: an address hint from the future blocks its correction

- **Found by** an independent tester (a model) of restores, in [the fix for operator-8](bug-operator-8-no-dialable-collector.md).
- **Symptom.** The root resumed after 30-37 s instead of 4.6 s.
- **Cause.** The hint with the later timestamp wins.
- **Fix.** A peer that stores another address returns that hint to its validator, which verifies it and signs its current address with the next timestamp. The order of hints then depends on no clock.
  A cheater can only replay the validator's own hints, each of which causes at most one signature.
- **Rejected on paper.** If a hint that its validator delivers replaced any other, a relayed copy of the old one would replace it again.
- **Cost.** The correction takes one more announcement, or 1 s.
- **Test.** `TestAddressHintFromTheFutureBlocksNoCorrection` failed before. It called `importHint` with two hints, and now runs the exchange between two validators. With the tester's script, a payment settled after 6 s (one run).
