# Simulator: what to run, and what to check

## Problem

Each core has its own fault tests against scripted neighbors. None of them shows what happens when a power loss, a term
change and a snapshot download overlap in one validator. Real processes can produce that, but rarely and not twice.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What runs | A model of the protocol, or the production `validator.Validator` | Production code. A model has neither the recovery code nor the disk formats. |
| Signatures | Real BLS (1.3 ms per certificate), or a linear stand-in | The stand-in. Ten validators check about 80 root certificates a second, so real BLS would add 2.5 s to a 24 s seed (extrapolated). |
| Fault mix | All kinds in every seed, or a random subset | A subset. Most of the 16 kinds can stop the root, which would hide the others. The alternative was not measured. |
| Twins | Two nodes with one id in `hosttest`, or a wrapper that maps ids to endpoints | The wrapper: 30 lines, and the core tests are unaffected. |
| Detection | Wait for a wrong answer, or check each rule where it applies | Both; see the last table. |

A seed costs about 0.6 CPU-s (measured, 300 seeds, on a shared AMD EPYC virtual machine with a load average over 100).
The guess was 0.3 s. The profile is flat: memory allocation 18%, Ed25519 verification 13%, the beacon's pairings 12%, the
signature checks of the simulator 4%. No single cache would halve it, so none was added.

The first version had only seeds of 10 to 30 s and committees of up to 5. Those never prune a replay entry and have no
second level in the relay tree. There is now a committee of 7, one seed in 40 is long, and one in 40 is large.

## Planted bugs

Each bug was planted alone in a temporary copy, and seeds 1 to 32 were run: the subset that `go test` uses. All figures are
simulated. A bug that needs two shards cannot show in a seed with one.

| Bug | Change | Failing seeds | First violation |
|---|---|---|---|
| Vote before fsync, shard | `statesync.Chain.Stage` skips the sync | 32 | S1: vote for height 1 of shard 0 before the block was fsynced |
| Vote before fsync, root | `simplex.voter.signVote` skips the sync | 32 | S5: root vote was signed before it was fsynced |
| Credit applied twice | `applyDelivery` repeats every batch but the first | 13 | P2: account 10 has balance 679048, expected 613761 |
| Quorum one short, shard | `ShardQuorum` minus 1 | 32 | S2: height 1 of shard 0 is final with 2 of 5 votes |
| Quorum one short, root | `RootQuorum` minus 1 | 32 | S5: root height 1 is final with 3 of 5 votes |
| Acknowledgement before finality, validator | A voter reports a block as final when it votes | 32 | S4: block at height 1 of shard 0 is not final |
| Acknowledgement before finality, client | `FindUnsettled` ignores the cursor | 17 | S4: transfer was reported as settled before its credit was applied |
| Stale read, client | `Session.AddTokens` drops the payee's token | 17 | P3: the read of account 1 does not reflect row 1 (history checker) |
| Stale read, validator | The router drops the tokens of other shards | 17 | S10: invalid answer to a client: behind |
| Map order in the assignment | `dealCohort` ranges over a map | 17 | P5: epoch 0 has two assignment hashes |

Most of these are caught without any fault, so they say little about the faults. Two were therefore planted again with
their direct check disabled:

| Bug | With the check | Without it | Consequence found |
|---|---|---|---|
| Vote before fsync, shard | 32 of 32 seeds | 7 of 200 | No recovery within 60 s |
| Quorum one short, root | 32 of 32 | 7 of 200 | Two final root blocks at one height (6), a stopped validator (1) |

The faults do reach the real damage, but in 3.5% of seeds. A subset of 32 seeds would then miss each bug about one time
in three, which is the reason for checking the rules directly.

## First sweep

Seeds 1 to 10,000 ran on a build from before the distributed key generation and open membership. They took 5,400 CPU-s
(measured, with `GOGC=400`). The other figures are simulated.

| Figure | Value |
|---|---|
| Violations and failures to recover | 0 |
| Simulated time, epochs | 75.6 hours, 33,629 |
| Faults, twins, adversaries | 106,435, 2,280, 4,670 |
| Transfers: settled, expired, rejected, conflict | 657,402, 117,520, 36,425, 33,549 |
| Recovery time: p50, p99, longest | 1.25 s, 6.5 s, 13.25 s |

The sweep found no product bug. The recovery time includes the clients' retry interval of 1.5 s, with attackers still
active. The slowest seed had an adversary that led a committee of three, and a credit backlog limit of 2.

Two later events show what the simulator does and does not cover:

- A change made a leaver sign an old vote again after it had deleted the shard. The S1 check failed in 5 of 100 seeds. The
  leaver now reuses the stored signature.
- A node could prove `conflict` for a transfer that had paid, if the payer reused the id after the entry was pruned. The
  simulator missed this, because its clients reuse an id only at once and with the same `valid_until`.

## Second sweep

The same seeds passed again with key generation and membership. The slowest recovery,
23 s, shows an open weakness: a censoring adversary led seven consecutive terms of a committee of three. One other member
was outbound-only, and the third had resigned after a restart. The likely cause is that `announceSuccessor` ranks "has not
failed" above "is not the current leader".

## Later sweeps

A sweep with the key generation and open membership had no violation, but seed 6668 took 23 s to recover: a censor led 7
terms in a row, because the only other reachable member had once resigned. A successor is now any other active member before
it is the current leader. On that commit, a59ca91, seeds 1 to 10,008 pass, and the longest recovery is 17 s.

## 3,000 seeds

Simulated at commit b6a9f79 with `GOGC=400 salvora-lab simulate --seed 100000 --seeds 3000`, which takes under 6 minutes
on 20 AMD EPYC virtual cores.

| Figure | Value |
|---|---|
| Violations and failures to recover | 0 |
| Simulated time, epochs | 27.6 hours, 11,831 |
| Faults, twins, adversaries | 41,990, 613, 1,282 |
| Slot moves completed, aborted | 2,662, 366 |
| Recovery time, with attackers still active: p50, p99, longest | 1.25 s, 6.0 s, 10.5 s |

## Two failures in 10,000 seeds at 63b044f

- Seed 3705: an entry node relayed a cheating member's unproven `invalid` for a valid transfer, which could still pay.
  The new verifier and backlog were suspected, but the copies that honest members refused were forged. The router now checks
  the signature before it relays that claim, and otherwise resends to another member.
- Seed 392: twins led a root run. One extended its own pipelined proposal after the other's parent block had become final,
  and panicked on the pruned state. A leader now extends its proposal only if that proposal's parent is the notarized block.

Seeds 1 to 100 have the same trace hash before and after both fixes.

## After the takeover and the restart package

At ec7a95ca, 9,256 new seeds from 100,000 up ran to their end; a time limit stopped six batches of 1,700 early. One failed, and broke no safety rule: seed 104749
did not recover within 60 s. It has one attacker and 18 power losses. By its trace, the restarted members waited 30 s for a silent validator, and the collectors'
[recheck of an old confirmation](confirm-then-sign.md) then waited again (K30).

## One failure in 10,000 seeds at 0b970dea

Seeds 700,001 to 710,000 broke no safety rule. In batches of 500, the recovery's p50 was 1.75-2.0 s and its p99 19.5-33.75 s (simulated).

Seed 700185 did not recover within 60 s. It waits twice for one silent root member (K30):

| Time | Event |
|---|---|
| 7.9 s | A full disk makes root members 2, 3 and 4 restart. Member 1 is silent. |
| 12.5 s | The faults are removed. |
| 40.5 s | The three have timed out on member 1, and are confirmed. |
| 41.3 s | The next block ends the epoch before they have caught up, and member 4 leaves the root. The new root needs 2 or 3 for a quorum. |
| About 44 s | Their confirmation is over 2 s old, so they [recheck](restart-recheck.md) it. `hasTimedOut` needs three collectors of the current epoch, and finds two. The other collectors start a new wait of 30 s. |
| 74.3 s | The root resumes, 61.8 s after the faults were removed. |

Logging the poll's results in a temporary build showed this. `hasTimedOut` could also count the collectors of the epoch in which the poll opened.
That was not tried: it changes a rule that prevents forks, and saves 30 s in one seed of 10,000.
Protocol version 5 redrew the seed. The second wait needs a restart while the epoch's closing block is notarized but not final, so the expected-failure test
`TestRestartAtTheEndOfAnEpochWaitsOnceForASilentValidator` now restarts three members in that interval. It shows the bug on 16 of 16 draws (simulated).

Seeds 701491 and 704784 passed, but took 63.5 s and 61.25 s: they needed `validator resume`, which the simulator runs after 60 s.
