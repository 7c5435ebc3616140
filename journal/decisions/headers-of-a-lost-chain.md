# Shard headers of a lost chain

Found by an independent reviewer (a model), who asked which other signatures of a lost chain stay valid after [a revert](conflicts-across-a-revert.md).

**Problem.** The root checked only that a header's root height and timestamp lie between those of the shard's head and its own. A header that was built on a lost
root block passes once the second chain is higher, and its certificate is valid. Its block can apply credits whose debits the second chain lacks, in the positions
of other credits. So after a fork, one cheater could change the supply (P2), although the guarantees named only P1 and P3.
`TestS3HeaderOnARootBlockOfALostChainIsRefused` shows the recorded header. Nobody has run the whole attack on processes.

| Rule | Result |
|---|---|
| Compare with the timestamps in `recentHeads` | They cover 32 blocks, and exist only with an account price. |
| Compare with the positions of the other shards' heads | A lost position below all of them passes. |
| Refuse a timestamp between the two root blocks of a halt | The first fix. Every lost root block has one, unless the clocks were reverted. With them, the test's header was recorded. |
| Sign the root block's hash, but keep it out of the header | Clients would not change, but every reference to a block would need a root state. |
| **A header names the id of its root block** | It needs no clock, and replaces the rule on halts. |

I had first rejected this for 32 bytes in each header of a root block. It needs none: a root block omits the id, and each validator fills in that of its own chain.
The certificate of a lost header then fails. A complete header, as in a proof, grows by 16 bytes.

| Where the root finds the id | Result |
|---|---|
| The accumulator's last 128 hashes | A pipeline of 12 headers can be 430 blocks old before its term ends (computed). The root would refuse its tail, and the shard would lose a term. |
| **A list back to the lowest height that any shard may still name** | That is the later of its head's root height and the publication of its term, so no valid header is lost (`TestHeaderIsRecordedAtAnyAgeOfItsRootBlock`). The limit of 4,096 ids matters only with much longer timeouts. |

Applying a block with 40 headers took 329, 268 and 343 us before, and 269, 338 and 293 us after, with one more allocation (`BenchmarkApply`, alternating, on three cores beside other work).
The difference is below the noise.

**Still possible.** A lost header on the last common root block is valid in the second chain. If no honest validator has its block, that shard
[stops](../../docs/guarantees.md#reverted-disks).

**On real processes** (one run, 8 validators in 2 committees). The cluster started twice from one copy of its disks, and settled 2,400 payments each time with a correct audit. A client read the heads.
All 51 headers of the second chain named its root blocks, and none of the 52 lost headers at the same root heights did. The two chains also had different incarnations.
Unmodified programs neither revert a clock nor replay a header, so only the test shows the refusal.
