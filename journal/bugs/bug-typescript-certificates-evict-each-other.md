# The TypeScript client verified one root certificate several times

- **Found** in a profile of a seller, while looking for its limit of about 15 new holds a second.
- **Symptom.** For 200 holds through one gateway, the seller made 81 BLS checks of 49 certificates of 38 root blocks (one run, 4 validators). In another run, those checks took 45% of its thread's busy time.
- **Cause.** Nodes hold different certificates of one block, and the cache had one entry for each height, so they evicted each other.
- **Fix.** The cache holds the latest 2,048 certificates. Go already keyed its cache by the whole proof.
- **Rejected.** Accepting any certificate of a verified block would save the other 11 checks, but callers store proofs, so each must be valid by itself.
- **Gain.** 40% of that run's checks (computed from its trace). The rate of holds was not measured again, because no core was idle, so the documented limit stays.
- **Test.** "alternating certificates of one root block are each verified once" in `vectors.test.js` counted 6 checks without the fix, and counts 2.

## Open: a saturated seller can charge a request without a response

Both runs shared their cores with other clusters. In the one with 800 holds, 474 requests timed out or lost their connection, and the revenue differed from the prices of the 192 responses.
Presumably the handlers of some had succeeded after their buyers had left, as in [the run with 20,000 holds](../decisions/paid-request-states.md#measurements); that was not traced.
The rule charges such a request, because a buyer could otherwise get any work free by leaving. What is left to try is to check certificates in a worker thread.
