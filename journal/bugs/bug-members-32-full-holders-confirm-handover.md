# members-32: Holders at their byte limit confirmed blocks that they did not hold

Found by an independent tester (a model) of membership, in the fix of [operator-13](bug-operator-13-exits-lose-archive.md).

**Symptom.** Four of five validators had `max_archive_mib = 1`. The fifth exited and logged `the archive is handed over`, although it had the only copy of 82 blocks.

**Cause.** A holder confirmed the heights that it need not write. Those include the heights that its limit excludes.

**Fix.** A holder confirms none of those. The leaver keeps waiting, and its log line names the awaited validators and `max_archive_mib`.
After a restart with a higher limit they copy the blocks, and the handover ends.

**Result.** In the same run on real processes, the leaver reported no handover, and named all four validators.

**Cost.** If half of a block's seated holders have no space for it, the handover waits until the block is 24 hours old.

**Limits.** The blocks are still lost if nobody raises a limit while the leaver can serve them. A holder can also reach its limit after it has confirmed.
The guarantee of history requires one holder within `max_archive_mib`.

**Failed attempt.** A full holder answered `pruned`, and the leaver required a majority of the others. If all were full, it still reported
a handover without a copy, and a few cheaters could form that majority.

**Test.** `TestHoldersAtTheirByteLimitDoNotConfirmAHandover` failed without the fix.
