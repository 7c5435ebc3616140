# operator-13: Orderly exits removed the only copies of archived blocks (partly fixed)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Four joiners replaced four founders, each of which ran through its last epoch. A payment of four minutes before then had no proof: `pruned`.

**Cause.** Nobody took over the share of a holder that exits. A small network has few holders for each block.

**Fix.** Once every holder of an epoch's blocks has lost its seat or requested its exit, the shard's next holders of whom one stays
hold those blocks too. They copy them like any gap, and a look-up asks them first. Every validator derives that from the root state.
Cheaters can cause such a copy only if they are all the holders.
That often left one copy, so [history-14](bug-history-14-orphaned-archive-has-one-copy.md) changed the rule to the second alternative below.

**Result.** The tester's script now gets the proof (one run).

**Limit.** The copy starts at the shard's next checkpoint, so it can have only the last holder's last epoch, and a holder uploads 0.5 MB/s.
That is at most 0.9 GB in a production epoch (computed). The manual tells the last holders of a larger share to run for longer.

| Rejected | Reason |
|---|---|
| Hold back an exit until the copy is confirmed | The root cannot check a copy, so a cheater could confirm a false one or block the exit. |
| Replace each holder that exits | In a large network each exit would move gigabytes, for blocks with 15 other copies. |

**Tests.** `TestHistorySurvivesTheExitOfAllItsHolders` failed without the fix. Its case with exhausted uploads is expected to fail.
