# operator-21: an address hint from the future blocks its correction (open)

- **Found by** an independent tester (a model) of restores, in [the fix for operator-8](bug-operator-8-no-dialable-collector.md).
- **Symptom.** The root resumed after 30-37 s instead of 4.6 s.
- **Cause.** The hint with the later timestamp wins.
- **Not tried, for lack of time.** A hint that its own validator delivers could replace any other.
- **Test.** `TestAddressHintFromTheFutureBlocksNoCorrection` is expected to fail.
