# merchant-6: one cheater stalls a feed at deleted blocks (open)

**Found by** an independent tester (a model) of feeds and archives. The fix of [cheaters-7](bug-cheaters-7-false-segments-give-pruned.md) caused it.

**Symptom.** Every honest holder has deleted a block under `max_archive_mib`, and one validator answers each request with a false segment. A new
gateway's feed got no `pruned` within 150 s instead of 25 s, and its backfill from `--peer` took 121 s instead of 13 s.

**Cause.** Each fetch reaches the cheater in the end, and the validator passes its segment on unverified. The client retries until the
backfiller's timeout.

**Why the other fix stays.** Its bug was a false `pruned` for settled payments. This one gives no wrong answer.

**Not yet attempted.** The fetcher could verify a segment, and count an invalid one as a denial, but a holder that always answers `busy` would have the same effect.
The backfiller could ask its next source as soon as a block is unavailable.

**Test.** `TestLostBlockIsPrunedDespiteOneFalseHolder` is expected to fail.
