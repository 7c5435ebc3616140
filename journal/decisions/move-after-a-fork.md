# A move after a fork or a lost shard

An independent tester (a model) found these cases on real processes.

## Files of a replaced chain

After a fork, `verify --online` refused the proof of an undone payment. After the next move it accepted it, because the move compared only heights, and the second
chain had passed the first. `ledger history` listed the payment from the forked gateway's store. Reading for the same mistake found it in archived segments,
validators' data and payers' journals too.

| Option | Result |
|---|---|
| Decide by the outcomes file | It covers only the last minutes. It stays as the second source, because a payment can survive although its proof's root block did not. |
| Look for the transfer in the archive | It covers a day, and a forked validator's segments have valid certificates too |
| Put the accumulator in the genesis | Another genesis field, and the pages would still be files |
| **Publish the last root header, its accumulator and the pages** | `Predecessor.RootHash` verifies all of them, so any copy will do and the network id does not depend on them. 32 bytes a root block. |

The header commits to the accumulator's newest closed page only through its parent. A validator trusts that page because it is in its own state; a reader of published files must verify it.

A gateway's store is cut, for each shard, at the last block whose root block is in the chain. Refusing the whole store was simpler, but it may be the only copy of the months before the fork.

**Cost.** A journal of the old network now counts only with `archives/`, or in the library with `CheckEarlierRootBlock`. Without them an old order is `unknown`, where it used to be
answered, perhaps wrongly. Formats 1 to 3 have no ancestry, so `verify --online` fails for their payments once the outcome is pruned, and their gateway stores stay unchecked.

## Directories of two chains

The export took the highest certificate of any directory. One stopped validator with the longer, lost chain thereby outvoted four with the live one, and the move dropped a settled payment without a message.

| Option | Result |
|---|---|
| Take the chain with most directories, or with the latest time | A guess: copies can be repeated, and clocks can be reverted with the disks |
| **Stop, and name a directory of each** | The operators know which chain their clients use. No flag overrides it, because a flag could not say which chain to keep. |

In every format, two final blocks conflict if they have one height, or if the higher one is older. The second rule needs no common heights, which the longer chain may have pruned.
In format 4, each directory's newest final block must also be in the ancestry of the exported one. An old format with reverted clocks and no common heights stays undetected.

## A shard without a copy

Seven of eight validators were reverted by seconds. The eighth saved the root chain, which then named a head of the other shard that nobody had. No flag let a move continue.

| Option | Result |
|---|---|
| Take only that shard back | The others have applied credits of its lost blocks, and have deleted the credits that those blocks applied. The supply would not sum, and no rule could say whose money is missing. |
| Let the root drop the head | A consensus rule that reverses final blocks, which a faulty committee could trigger by withholding data |
| Export only the reverted validators' directories | They have since followed the holder's root chain |
| **Export the newest root state whose heads all have a copy** | Every root state is a consistent cut, so the existing export and its check of the supply apply unchanged |

The search replays forwards from each stored root state. The ancestry picks the blocks, so backups can be mixed with current directories, and a state of another chain is skipped.
It never returns the genesis, which always qualifies and would silently undo the whole ledger.

**Cost.** The healthy shards' later payments are undone too. In the tester's run the move went from root height 167 back to 8, which is 43 s.

The window is short. With 10 s epochs and 150 s of further payments, the validators had deleted every state that qualified, and the export named backups as the next step.
With the snapshots of the revert added, it went back from root height 1,859 to 344 in 2 s (measured, one run).
