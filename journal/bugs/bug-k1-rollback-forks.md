# K1: a rolled-back root quorum forks

[One signed head poll](../decisions/head-poll.md) has since replaced the head check.

- **Found:** known from the journal.
- **Cause.** The marker held only an epoch and was written up to half an epoch late. A damaged one counted as epoch 0, and a failed
  write was only logged.
- **Fix.** The marker holds the newest final view and logged vote, and is written each second. A log behind it, or a missing or
  damaged marker, is a loss of votes (`bug-n2-restored-quorum-forks.md`). A failed write stops the validator. The data directory
  records the creation time of one of its files, which a restore from an archive changes.
- **Test.** The cases with old data in `TestS6RestoredQuorumDoesNotContinueAnOutdatedPeer`.

## Second attempt

The first fix left three cases in which a node could have known better.

| Case | Fix | Test, which fails without that fix alone |
|---|---|---|
| Data and marker are restored in place, as by `cp` or `rsync`, so the data directory keeps its creation time | Each write of the marker creates a file, and stores that file's creation time in it. Restored content names another file. | `data and marker in place` in the test above |
| Snapshots are reverted while a validator with later blocks runs and is connected. Only members were asked: with a non-member as the holder, 6 of 6 simulated runs forked. | A collector holds the result that lets members resume until every validator has reported its head, or for 2 s (`headcheck.go`). | `TestS6RevertedQuorumContinuesTheChainOfOneReachableValidator` |
| The reverted validators catch up from a peer that has only some of the lost blocks, and resume there | A certificate with an own vote that the log lacks is a loss of votes, so every validator must confirm the head. | `TestS6OwnVoteInACertificateRevealsASnapshot` |

On real processes, six of eight validators were restored in place with `cp -a` while the other two were down. They resumed the old head before
this fix. With it they waited, and the payment was kept (one run each).

A cheating fifth can stay silent or claim a later block, which costs the 2 s once for each halt. It cannot forge the third signal.

**Cost.** A halted root resumes one round trip later, or 2 s later if a validator is absent. A marker that was moved to another
filesystem counts as a loss. At genesis the wait is 0.5 s: with 2 s, a network with silent founders closed its first epoch 0.7 s later than
`TestEachBehaviorOccursAndPaymentsSettle` allows.

| Rejected | Why |
|---|---|
| Wait for every validator after each restart of a quorum | It closes the case of an absent holder. But then one dead machine of 4,000 keeps the network down after any power cut. |
| Every member asks every validator, so that no collector is trusted | 600 x 4,000 handshakes in each restart, against about 7 x 4,000. |
| Treat a long downtime as a loss | A revert takes no longer than a reboot. |
| A counter in memory, such as in `/run` | A revert normally includes a reboot. `epoch_marker_directory` on another volume is a counter that survives one. |

## Third attempt

Three more cases forked although a holder ran. Each row's test has 64 simulated validators and six runs.

| Case | Fix | Test, and its forks before the fix |
|---|---|---|
| A faulty collector sends the result without asking anybody | A member holds that result itself, and asks the next 17 root leaders, to which it is connected anyway. Each asks every validator, and answers when it is done. The member resumes once all have answered, or after 2.5 s. | `TestS6FaultyCollectorsCannotSkipTheHeadCheck`: 6 |
| The holder is outbound-only, so no collector can dial it | A validator that has not caught up requests blocks from each peer that renews a lease at it. If it gets some, it corrects the reports that it has given. | `TestS6RevertedQuorumContinuesTheChainOfAnOutboundOnlyValidator`: 5 |
| The holder answers, but needs over 2 s to upload its blocks to all checkers. An independent tester (a model) of restores read this in the first fix. | A checker first requests only a finality proof of its own epoch, and passes it on to the members. | `TestS6RevertedQuorumWaitsForAHolderWithASlowUplink`: 2 of the 2 that were run |

A request carries the quorum's signature that it is blocked, so a cheater cannot make the leaders of a running chain dial everybody. A cheating checker can stay
silent or claim a later block, which costs the 2.5 s.

**Cost.** Three new peer messages, and 17 x 4,000 handshakes in a restart instead of about 7 x 4,000. A halted root resumes another round trip later, or 0.5 s later if a checker is absent.
An independent tester (a model) of restores measured more, as operator-9: with 1 of 10 validators down, 2.5 to 7.0 s, against 0.5 to 1.8 s on b671b9f. By its reading, a member that misses the first poll
waits for the collector's check and then for its own. The two checks [now overlap](bug-operator-9-sequential-head-checks.md).

Followers [now ask the checkers too](bug-operator-15-next-root-skips-head-check.md). A restarted member runs [a head check](bug-operator-20-abandoned-filler.md#fix) before it attests that the chain runs.

## What remains, and why

Each case of a second chain in `docs/guarantees.md` has a twin run that must resume, and that gives the deciding nodes the same inputs.

| Case | Twin run |
|---|---|
| Snapshots of data and marker from time T, and no holder of a later block answers (`TestS6SnapshotsOfAQuorumKeepFinalBlocks`, expected to fail) | The quorum lost power at T, and the others are down. Disks, metadata, clocks and messages are equal. Any finite wait has this twin, and an infinite one breaks CO20 for an ordinary power cut. |
| The same, and a holder runs, but all 17 checkers are faulty or offline | The holder is down. The members hear nothing from it in either run. They could tell by asking for themselves, at the rejected cost above, so this case is a trade-off and not an impossibility. A fifth gets at most 40% of the leader draws, which gives 0.4^17 = 2e-7 (computed); with another 13% of the draws offline, 2e-5. |
| Data alone is rolled back in place or by a snapshot, to a time after the marker's last write, which is at most 1 s before the stop | A power loss at that time. A marker write for each vote would close it, at a second `fsync` in every vote. |
| `first-start` is rerun with only the keys, and no holder answers | The network's real first start with a third of the founders late. The command is the operator's statement that this is so. |
| `validator resume` omits a holder | That validator has lost its disk too. The command exists for that run. |
| Every holder of the last blocks is wiped, faulty or unknown, and no marker shows them | Those blocks never existed. This is outside the assumption that one honest validator keeps a copy. |

The first and fourth were listed at b671b9f, more widely. The last forked there too, unlisted. The fifth is new with its command: there,
the same restore forked without any command.

## Why CO20 is weaker

At b671b9f the network resumed "once over two thirds of the root run", also with empty disks. Now those two thirds need their own
data, or else every validator must run or be excluded by the operators. The old promise contradicts BR1. Let a quorum Q be wiped, let
validator A hold height h and validator B be unreachable. In one run h is the last final block and B is dead. In the other, B holds
h + 1, which a client saw as committed. Q and A receive the same messages in both. The old CO20 requires them to resume at h in the first run,
so they do in the second, which reverses h + 1. `restore-stale-peer-fork.sh` showed exactly that. One of the two promises had to give,
and only for runs in which over a third of the root has lost its votes or is absent.
