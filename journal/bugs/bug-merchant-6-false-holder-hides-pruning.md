# merchant-6: one cheater stalls a feed at deleted blocks (partly fixed)

**Found by** an independent tester (a model) of feeds and archives. The fix of [cheaters-7](bug-cheaters-7-false-segments-give-pruned.md) caused it.

**Symptom.** Every honest holder has deleted a block under `max_archive_mib`, and one validator answers each request with a false segment. A new
gateway's feed got no `pruned` within 150 s instead of 25 s, and its backfill from `--peer` took 121 s instead of 13 s.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| Each fetch reached the cheater in the end, and the validator passed its segment on unchecked. | The validator checks all but the root proof. It takes an inconsistent segment for that holder's denial, and asks the next. | `TestLostBlockIsPrunedDespiteOneFalseHolder`, `TestFetchContinuesAfterAFalseSegment` |
| The backfiller asked its next source only after a timeout of two minutes. | After 5 s it asks the next one too, and stays with the first that answers. | `TestPeerFillsAGapWithoutAnAnswerFromTheArchive` |

The first fix gives a cheater nothing new, because a holder or its relay could always deny a block. cheaters-7 does not return: `pruned` still needs the
denial of every seated holder, and a busy honest one prevents it.

With the tester's script, both the backfill and `pruned` now take 1 s (one run).

**Cost.** A validator decodes and hashes each segment that it fetches, off its loop. A gateway whose download takes over 5 s also downloads that segment from the next source.

**Rejected.** Leaving a source after four `unavailable` answers: with a busy holder each takes up to 15 s. Counting an unverifiable root proof as a denial:
a validator that lacks that epoch's committee would call an honest holder's block `pruned`.

## Open

A holder that always answers `busy`, or forges a consistent segment with a false certificate, still keeps a feed without a `--peer` waiting until the block is 24 hours old.
For `busy` no rule can do better. Suppose that only one honest holder still has the block, and that cheaters flood it. The requester then gets the same
answers: one `busy`, and denials from all others. A rule that reports `pruned` for these answers invites the merchant to skip payments that can be read, which was cheaters-7.

Counting a lasting `busy` or a false certificate as a denial would not help either, because the cheater can stay silent instead. The requester then sees
exactly what it sees while the last honest holder restarts, for which `TestBlockThatAHolderMayHaveIsNotPruned` requires `unavailable`.
So any rule that ends this wait also reports `pruned` for a block that exists. The wait loses nothing: the block is gone, and the error names the holder.

`TestLostBlockIsPrunedDespiteOneHolderThatClaimsToBeBusy` is expected to fail. Such a holder also [delays `the archive is complete`](leads-storage.md).
