# operator-13: Orderly exits removed the only copies of archived blocks

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Four joiners replaced four founders, each of which ran through its last epoch. A payment of four minutes before then had no proof: `pruned`.

| Cause | Fix |
|---|---|
| Nobody took over the share of a holder that exits. | Later holders [replace it](bug-history-14-orphaned-archive-has-one-copy.md), and copy its blocks like any gap. |
| At 0.5 MB/s the copy can outlast the last epoch, and the operator could not see that. | The exited validator asks the seated holders of each of its blocks until most confirm a durable copy. Until then, `validator status` has `archive_wait`. |
| Peers refused it when its bond lock ended, even during the copy. | Peers accept a former seat holder for 24 hours. The first fix extended the lock with heartbeats, and was [undone](bug-members-33-replayed-heartbeats.md). |

**Cheaters.** A minority of a block's seated holders can neither end nor prolong the wait. A faulty or stopped half of one set can prolong the wait to a day.

**Result.** Four founders with 46 MB each exited from a network with 2 s epochs, on real processes (one run each). Before the last two fixes,
172 of 849 blocks were lost although each founder ran until its bond returned. With them, all four joiners held all 845, and the bonds returned.
In one run, 12 seats in 2 committees, half of them outbound-only, turned over twice through exits, deaths and bans. Every handover ended within 17 epochs,
and every bond and reward was accounted for.

**Cost.** A `Request` has 8 more bytes.

**Limits.** A validator that is stopped despite `archive_wait` is a lost holder like a failed disk.

| Rejected | Reason |
|---|---|
| The root holds back an exit until the copiers confirm | The root cannot check a copy, so a cheater could block the exit. |
| A higher upload rate after the exit | It only moves the limit, and a slow link still misses it. |
| Peers accept every exited validator for 24 hours | Joins and exits without a seat would multiply the connections that one bond buys. |

**Tests.** `TestHistorySurvivesTheExitOfAllItsHolders` failed without the first fix. Its expected failure, which stopped the holders after one epoch of exhausted uploads, is
replaced by `TestHandoverOutlastsExhaustedUploads`, which stops each as soon as it reports completion. That test fails if no confirmation is required, and
`TestS16PeersAcceptAnExitedValidatorUntilItsArchiveExpires` fails if the connections end with the lock.
