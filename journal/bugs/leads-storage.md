# Leads in the archive and in state sync

Independent testers (models) read these in the code, or saw them once.

| Lead | Result |
|---|---|
| A snapshot written after damage is at no checkpoint | Reproduced in a test, and fixed |
| A shard's last holders discard damaged copies | Reproduced on real processes, and [fixed](../decisions/damaged-shard-files.md) |
| One node may end an archive look-up | Reproduced in a test, and fixed |
| A segment's write failed once at its rename | Overlapping writes were possible, and are fixed |
| The last blocks before a long outage are never archived | Did not happen |
| A wiped validator got no chunk for 60 s | Not reproduced; open |
| A cloned machine has the same lock id | Part of [K23](bug-k23-duplicate-process.md) |
| A poll accepts a holder set that only one peer reports | Reproduced in a test, and [fixed](bug-load-3-false-holder-sets.md) |
| Overlapping valid segments could inflate a refilling archive | Reproduced in a test, and [fixed](bug-load-4-overlapping-segments.md) |
| A cheater's `pending` or `busy` prevents `the archive is complete` | Reproduced in a test; no block is lost; open |
| A look-up omits exited copiers, so keeping them running may not help | Reproduced in a test, and fixed; peers still refuse them after the bond lock |
| One flipped bit makes a whole archive segment unreadable | [Partly fixed](bug-U4-damaged-segment.md) |
| Malformed peer messages of the archive, on real processes; slow `fsync` on all nodes | Not tried |

## A snapshot after damage

A member that found its snapshot or a block damaged wrote its current state, which peers never requested: they tried only the root's
checkpoints. If it was the last holder, the shard had no quorum for another checkpoint, and stayed stalled.

The root also names each shard's head, which does not move in a stall. After three leader timeouts without a block, such a member now
writes the snapshot of the head. Peers try the head after the checkpoints, or when the blocks after their state do not arrive.
A round of failed attempts takes 3 s longer.

`TestLastHolderHandsOverAfterDamage` failed in all four cases without the fix. The first version restarted the download at every new
head once the shard resumed, and fetched no blocks meanwhile; `TestDownloadOfAStalledHeadEndsWhenTheShardResumes` shows that.
It was not run on real processes. A last holder that finds the damage only at its start has no state to write, and [serves its intact chunks](../decisions/damaged-shard-files.md).

## One node ends a look-up

A Go client with `Options.Checkpoint` cannot verify a segment of an earlier epoch, and took one node's word for that epoch. `GetSegment`
then failed at once, as did the search on the far side of a gap. The claim now needs as many nodes as `pruned`, which costs a few more
requests for a segment that is really older. `TestOneNodeCannotEndAnArchiveReadAsBeforeTheCheckpoint` failed without the fix.

TypeScript takes the same word, but only to move its search to a later segment, from which it reads backwards by hash (read, not run).

## A failed rename

The recorder and the refiller could write the same segment at once, through one temporary file. The store now runs one write at a time.
`TestWritesOfOneSegmentNeverOverlap` failed without that. The failed rename itself was not reproduced.

## The last blocks before an outage

Every root block proves each shard's head, and holders write their blocks once the shard is stalled. After a power loss they rebuild
them from the block store when the shard resumes. `TestLastBlocksBeforeALongOutageAreArchived` passed in both cases without a change.

## A cheater that claims pruned blocks

If every honest holder has pruned a block, one that answers `pending` or `busy` delays `the archive is complete` until the block expires.
The validator still copies every block that any holder has. The warning now names the holders that it waits for; it named none.

No rule can end that wait safely. The cheater sends exactly what an honest last holder sends while it is flooded or rebuilds the block, and
could also stay silent like a stopped one. Ignoring a fifth of the holders, or giving up after a time, would let the operator replace that
last holder's disk. `TestHolderThatClaimsPrunedBlocksIsNamedAndHidesNoOtherBlock` has the missing line as an expected failure of
[merchant-6](bug-merchant-6-false-holder-hides-pruning.md).

## Exited copiers

`listHolders` named a block's original holders and the first later set with a holder that stays. Once the last holder of that set left too,
the look-up moved to a later set, and omitted validators that had copied the block. The random peers of a look-up are all seated.

With the fix of [history-14](bug-history-14-orphaned-archive-has-one-copy.md), an exit removes nobody from the list. `TestLookupIncludesExitedCopiers`
failed without it. In `TestExitedCopierSuppliesTheLastCopy`, all holders refill from an exited copier. It was not run on real processes.

Two limits remain (read, not run). Peers refuse an exited validator a day after its seat ends (`IsConnectionRefused`), which bounds [the copy of its blocks](bug-operator-13-exits-lose-archive.md).
A look-up asks unseated validators last, waits 0.4 s for each stopped one and ends after 15 s, so dozens of stopped ones can hide a running one from it.

## A wiped validator without chunks

`random-restores.py` ran for 105 more rounds on six validators, on busy cores. Every validator was ready within 13.5 s. Reading the
requester, the choice of sources and checkpoints, the server's limits and the yielding to votes showed no state that lasts 60 s while
five peers serve. In 400 simulated runs that wiped or rolled back 1 to 4 of 6 validators, every validator recovered.
With the [common requester](../decisions/peer-requester.md), 170 more wipes of one validator of 6 or 8 on real processes were each followed by readiness within 8.3 s. That does not rule out
a fault of 1 in 272, and without a reproduction it has no test.
