# Shard headers of a lost chain

Found by an independent reviewer (a model), who asked which other signatures of a lost chain stay valid after [a revert](conflicts-across-a-revert.md).

**Problem.** The root checked only that a header's root height and timestamp lie between those of the shard's head and its own. A header that was built on a lost
root block passes once the second chain is higher, and its certificate is valid. Its block can apply credits whose debits the second chain lacks, in the positions
of other credits. So after a fork, one cheater could change the supply (P2), although the guarantees named only P1 and P3.
`TestS3HeaderOnARootBlockOfALostChainIsRefused` shows the recorded header. Nobody has run the whole attack on processes.

| Rule | Result |
|---|---|
| A header names the hash of its root block | It needs no clock, but adds 32 bytes to each header, and the root must keep a hash for each height of a term. |
| Compare with the timestamps in `recentHeads` | They cover 32 blocks, and exist only with an account price. |
| Compare with the positions of the other shards' heads | A lost position below all of them passes. |
| **Refuse a timestamp between the two root blocks of a halt** | No honest header has one. Every lost root block has, unless the clocks were reverted. |

The state already listed the halts of over an hour. It now also lists at least the latest 8 of over 4 s, so a chain without one has the same encoding.

**Still possible.** A lost header on the last common root block is valid in the second chain. If no honest validator has its block, that shard
[stops](../../docs/guarantees.md#reverted-disks). With reverted clocks, the old attack remains.
