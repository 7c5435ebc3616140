# history-14: Exits left one copy of archived blocks

Found by an independent tester (a model) of the archive, in the fix of [operator-13](bug-operator-13-exits-lose-archive.md).

**Symptom.** Five joiners replaced four founders, and only the first joiner copied the founders' blocks. After its disk was replaced,
a payment of four minutes before had no proof: `pruned`.

**Cause.** A copy started only when no holder stayed, and went to the first later set in which one stayed. Seats change gradually,
so either condition usually left one copy.

**Fix.** Each holder that has lost its seat or requested its exit has a replacement: the next distinct holder of the shard's later
sets that is not leaving. A block keeps its original number of copies, once the shard has had enough other holders.
A look-up asks holders and replacements, the seated ones first, and [includes those that have exited](leads-storage.md#exited-copiers). No format changes.

**Cost.** Each exit, release or ban moves that validator's share once, as a replaced disk does: about 4 GB at 1,500 transfers/s in a
committee of 100 (computed). A cheater has to give up its seat to cause that. One that is a replacement and copies nothing costs one copy, as a cheating holder does.

**Limit.** Several replacements share the holders' upload rate.

| Rejected | Reason |
|---|---|
| Use more copiers, but only once no holder stays | One remaining original holder is still the only copy. |
| Copy below a minimum number of holders | The probability that all holders are faulty is computed for the full number. |

**Tests.** `TestEachExitingHolderIsReplaced` (one copy after 4 or 5 exits of 5 holders) and `TestSuccessiveExitsKeepTheCopyCount` failed without the fix.

**Result.** Four joiners hold the founders' blocks, and the scripts of history-14 and operator-13 get the proof (one run each).
