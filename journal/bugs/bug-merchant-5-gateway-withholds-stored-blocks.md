# merchant-5: a gateway withheld its own blocks while one validator was down

**Found by** an independent tester (a model) of feeds and archives, on real processes.

**Symptom.** The validators had deleted an interrupted payment's blocks, and one of them was dead. `pay --record --url GATEWAY` stayed `unknown` for its
whole 60 s, although the gateway stored those blocks.

**Cause.** For a query by time, the gateway read its store only after the validators had answered `pruned`. They answer `unavailable` while a seated holder is silent.

**Failed attempt.** Reading the store after any failure of the validators still took 40 s.

**Fix.** The gateway reads its store first. That costs one binary search for each query by time.

**Test.** `TestGatewayReturnsAStoredSegmentWithoutAskingTheValidators` fails without the fix. A first version only required an answer while the archive
was silent, and passed without the fix, after about 10 s.
