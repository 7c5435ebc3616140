# members-29: One holder with a forged root certificate won every archive fetch

Found by an independent tester (a model) of membership.

**Symptom.** Three of a block's four holders exited, and the fourth served segments with an invalid root certificate. No joiner copied the
block, and `pay --proof` exited with 4: `invalid BLS signature`.

**Cause.** A fetch ended with the first consistent segment, and left its root proof to the caller. Seated holders are asked before exited ones,
so each retry ended at the same cheater. A valid segment that a copier refuses, with a padded proof or no parent, ended its fetch too.

**Fix.** The fetcher verifies the root proof and the copier's conditions, and continues with the next candidate. It takes such a segment
for `ResultPending`, because an honest holder's proof also fails while this validator lacks its epoch. That gives `unavailable`, not `pruned`.

**The same order, without a forgery.** A fifth that announced segments and sent none used up the 15 s of each fetch before it reached an exited holder
(60 simulated validators; not run on real processes). Exited holders now have their own queue of candidates, which takes turns with the others.

**Result.** On real processes, one run each: no copy and no proof before; 3 copies and a proof after, as without the forgery.

**Cost.** One BLS verification for each segment from a peer. If every holder's segment lacks a parent, a copier downloads it from each of them
in its first three attempts. After two misses, each stopped exited holder that gets a turn delays a fetch by 400 ms.

**Tests.** `TestFetchReachesExitedHoldersAfterAnInvalidRootProof`, `TestBlockWithAnUnknownRootCommitteeIsNotPruned`,
`TestCopyReachesExitedHoldersAfterAnUnstorableSegment` and `TestFetchReachesExitedHoldersAfterFalseAnnouncements` each failed without its change.
`TestHandoverOutlastsExhaustedUploads` assumed that its reader had finished copying when a majority had. With the new order it was copying its last segment,
so the test now requires no gap and no open attempt after its reads, instead of no open copy during them.
