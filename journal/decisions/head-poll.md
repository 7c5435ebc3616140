# One signed head poll before a halted root resumes

[Confirm, then sign](confirm-then-sign.md) has since changed the order of the polls and the content of a vote.

## The problem

A root quorum that is reverted to disk snapshots has complete-looking logs. It resumes from them, and finalizes a second chain (K1, operator-19).
Format 3 asked the other validators first, but had four gaps:

| Gap | Evidence |
|---|---|
| Nobody had to answer. A member resumed after 2.5 s without a single report. | By reading. `TestS6RevertedQuorumWaitsForTwoThirdsOfAllValidators` covers it. |
| A paused or slow holder got the same 2 s as a dead machine. | On real processes of eb550a5, a holder paused for 8 s lost a settled payment of 250 (one run). |
| The wait for the dial of a joiner was skipped if the clocks showed a snapshot under 10 s old. | An expected failure in the simulated cluster. |
| A start from genesis waited 0.5 s, although a snapshot can be from before the first block. | By reading. `TestS6RepeatedFirstStartContinuesTheChainOfAReachableHolder` covers it. |

It also had three protocols for one question: a head poll after a loss of votes, a head check through 17 leaders, and signed reports through relays.

## What no protocol can do

Let Q be a root quorum, T a time, and H the other validators. Take any protocol that resumes after a power loss while H stays down, within some time D.

- Run 1: everybody loses power at T. Q starts at T', and H stays down.
- Run 2: the disks of Q are copied at T. The chain finalizes block B, of which H has a copy. Q is reverted and starts at T'. No message of H arrives before T' + D.

Q has the same disks, file metadata, clocks and messages in both runs, so it acts alike. In run 1 it finalizes a new block at the height of B, so it does in run 2. With H empty, run 2 is the
former `TestS6SnapshotsOfAQuorumKeepFinalBlocks`, which therefore could never pass. A faulty H in run 1 can also accept connections and stay silent, as a paused holder does in run 2.
So **"reachable" must include a deadline**, even for a connected holder, or one faulty validator blocks every restart. `docs/guarantees.md` states the remaining case as an assumption.

### Snapshots of memory

Let run 1 be the original run after the snapshots, and run 2 the resumed one, with the clocks of the snapshots. Until a message of H arrives, Q has the same memory, disks and clocks in both.
A reset connection is no different: H may have restarted in run 1. A root that tolerates one slow validator finalizes a block within a round in run 1, so it does in run 2, and one new transfer makes that block differ.
Only a wait for every validator in every round would prevent that.

If the wall clock is set before the process continues, the runs differ, and my first version ignored that: 12 of 12 simulated resumes forked beside a holder 5 s away.
`checkClockGap` now treats a gap of over 10 s between two steps of the engine as a start. It runs before each step that can sign, and on followers too, because a replayed closing block makes them members.

| Option | Why not |
|---|---|
| Exit on a gap | A step of the clock or a long pause would stop a validator without a supervisor. |
| Only if the monotonic clock shows no gap | It misses a restore that moves both clocks. |
| 3 s, the limit of `returnGuard` | A stall of the disks would then cost two runs of abstention, and a stall of a third of the root a poll. I did not measure how often. |

That first version read `Host.Now`, which on a real process follows a step of the wall clock only after a minute (N15). So it missed exactly the resumed VM whose clock is set, although the simulated test passed.
I found this by reading. The check now reads the unfiltered clock, and the test's clock hides the step too: without the fix, its 6 cases with a paused monotonic clock fork.

The limit of 10 s is a choice and not a bound of the proof: a shorter gap is treated as the delay that it usually is. A member that pauses for longer abstains for up to two runs. Shard votes do not use the check,
so a resumed shard member can still sign a conflict and be penalized. No real VM was resumed.

## The rule

A requester sends a nonce to 17 collectors: the epoch's first distinct leaders, and then other members. Each collector asks every validator for a BLS vote on
"I know of no block after position P", for a Merkle root of the nonces of one round. A validator that is ahead sends its proof instead, and the collector passes that on.

| Part | Rule | What it gives |
|---|---|---|
| `hasHeadQuorum` | Over two thirds of the seats have voted, or all validators if the requester has lost its votes | With a third of the seats as holders, the others are at most two thirds. No timing and no honest collector is needed. |
| `peerWait` | Wait for each peer until it answers: 2 s if it is not connected, 30 s if it is. The requester applies it to the collectors, and a collector to the validators. | A faulty collector can leave one holder out of two thirds. An honest one sends no result while that holder is connected, and the requester waits for that result. |
| `getVoteTime` | No validator votes in its first 2 s, or sooner than a round after the query | Each vote also attests that its signer has accepted the dials of unregistered joiners for 2 s. |

"Connected" includes a TCP dial that the kernel has accepted, so it holds for a paused process and not for a killed one.

**A cheating fifth** cannot forge or replay a vote, and a result without an honest collector's ends no wait unless it has every validator's vote. It can stay silent or claim a later block, which costs 30 s for each poll, and
it can cause a new poll by helping to finalize a block. It cannot withhold the quorum unless another 13% are offline. If it holds every regular collector that is online, a spare collector that rotates each minute ends the poll. A single holder is then
unprotected, with a probability of 2e-5 as computed in [K1](../bugs/bug-k1-rollback-forks.md).

## The model

`rootnode/headmodel_test.go` runs the three production functions on every assignment of seven roles, for 7 and 10 validators, with and without a joiner, and with voting or silent cheaters: 2,589,244 runs.
None forks beside a reachable holder, and none resumes late. 3,089 fork beside holders that are all absent, as the proof above demands. Seven mutations fork, and two block a restart.
The model has no message delay, no change of position and no epochs. I wrote it after the first implementation, and both bugs under "What failed" were outside it.

## Options

| Option | Why not |
|---|---|
| Two thirds alone | In a network whose root is all validators, the reverted quorum is two thirds. It protects no single holder. |
| Every validator must answer | One dead machine keeps the network down after a power loss. |
| Collectors report a count without signatures | One faulty collector can claim the quorum, or veto it if all must agree. |
| Ed25519 reports | 170 KB and 2,667 verifications for each requester at 4,000 validators (computed), against one aggregate and 500 bytes. |
| Each member asks every validator | 2.4 million handshakes instead of 68,000 (computed). |
| Incarnation numbers | They fence an earlier process while the root runs. A halted root cannot finalize one, and a revert removes it, so this poll is needed either way. They would replace leases, and belong with the change of S6 for shard leaders. |
| 30 s for unconnected validators too | Every power loss with one machine down would cost 30 s. |

## What failed

- **Each requester waited for its own first 2 s.** With starts spread over a second, the first two thirds resumed, and the last third lost its poll. Moving the wait to the voters makes everybody finish together.
  That alone did not help: 8 of 60 simulated restarts still took over 5 s.
- **The real cause of that tail** was older. A follower did not count an epoch's closing block toward its catch-up, so the next root's new members polled again, 2 s later. After that fix, none of 60 did.
- **A vote named only the nonce root.** A batch that reopened at a later position had the same root, took the old votes as forgeries, and suspended their honest signers.
- **A poll that outlives a notarization** keeps cheaters from restarting the 30 s. But a member then used the reverted quorum's blocked result after it had fetched the lost blocks, and counted those as new.
  The polled view must now cover the confirmed position. The joiner tests had hidden this: a lease in flight revealed the joiner at once, so they passed even without the wait for dials. Mutating that wait showed it.
- **Two rounds of reports** protected against a validator that answers before it reads its queued blocks. They would double both timeouts, so the voter waits a round instead.

## Cost

Time from the last start until every shard commits. The measured runs have 25 validators on 4 shared cores at 200 transfers/s, and three kills each.

| Case | eb550a5 | Now |
|---|---|---|
| All restart (measured) | 1.8-2.3 s | 3.3-3.5 s |
| 8% stay down (measured) | 3.9-4.4 s | 3.7-3.9 s |
| All of 21 restart, round trips of 20-40 ms (simulated, 60 seeds): median, maximum | 1.0 s, 4.5 s | 2.75 s, 3.0 s |
| The same with 100-200 ms: median, seeds over 5 s | 2.75 s, 5 | 4.25 s, 1 |
| Recovery under random faults and attackers (simulated; 150 seeds, then 300): median, p99 | 1.0 s, 5.0 s | 1.5 s, 31 s |
| A validator is paused, or faulty and silent | 2.5 s of waiting | 30 s of waiting |

The 30 s cannot be shared between starts. A restarted member knows nothing of earlier waits, and a collector that told it to skip another could be the faulty one.
Seed 2270 of `simulate` misses its 60 s for that reason (K30): its root of 4 has one silent member, and I/O errors that were armed before the healing restart two of the others 15 s and 31 s after it.
In seed 4642, by its trace, a member began its poll late because it waited for its own earlier lease. The others closed the epoch before that poll ended, the next root needed it, and its new poll took 30 s again.

Each validator signs once for each collector and batch, and each requester verifies aggregates of up to all voting keys. That was not measured on a large network.
The code did not shrink: the files involved have about 1,440 lines, against 1,340. There is one protocol in place of three.

## What remains

- A holder that joined later needs one of a validator's 8 connections for unknown keys, which anybody can occupy, or an entry in `bootstrap_urls`. It gets 2 s and not 30, because anybody could cause the longer wait.
- `cluster up` shortens the first poll of a network that it has just created to two rounds, through the hidden flag `--new-network`. The flag names the parent process, so a stored copy has no effect.
