# Checking the promises independently

A test that shares code with the ledger shares its bugs. A sum of balances misses funds in the wrong
account, an overdraft that a later credit hides, and a stale read.

| Option | Finding |
|---|---|
| Search for a linearization of the client history | Not built. The blocks already state the order, and the promises are weaker than linearizability: another client may read an older state. |
| Replay the acknowledged outcomes against two audits | `salvora bench` does this. It cannot judge a read, a rejection or a transfer with an unknown outcome. |
| Replay the final blocks on a separate model | Chosen. Each status and read is compared with the model at its own height. The cost is that blocks must be downloaded during the run, before they are pruned. |

Blocks list the credits that they apply, so each shard replays alone, and the two ends of each stream are
compared afterwards. No global order has to be reconstructed.

## What a history does not find

These bugs came from a model's review of the code. The workloads had not triggered them.

| Bug | Fix |
|---|---|
| After an id was pruned and used again, a node could prove `conflict` for either of two transfers that both paid. | A conflict counts only if the other outcome covers the transfer's whole validity. |
| A source leader's forged pushes suppressed every credit pull, and colluders could fill the buffer. The honest destination leader then applied no credits. | A pull follows each block, and its answer needs no quota. |
| 1,000 pulls in a second drew 994 answers from one member (simulated). | Two answers per block interval and peer |

The conflict fix has a cost. A second body whose `valid_until` is 60 s or more after the first's is now only
refused, so a client keeps resending it, and it can pay once the first outcome is pruned. Before, the client
stopped at `conflict`, but any node that held the bytes could still make them pay. A true answer was preferred.

Of 11 mutations of the root's deadlines and seed rule, 3 passed the tests of a root stall and of a missing seed:
two deadlines measured by wall time, and samples that stayed open. The tests now catch all 11.

## Faults planted in a recorded run

Slot moves changed the checker's notion of order, and its tests use a fixture of 6 transfers. So it was also tried on a
real record: `combined-faults.toml` scaled to 28 validators, with 100,596 transfers, 18,887 reads, 3,285 blocks and 6 moves.
Each of 21 faults was planted 5 times, at a random record. Those that concern an account used a moved one, except the
early `settled`. A fault counts as found only under its own promise.

| | Found 5 times of 5 | Found 0 times |
|---|---|---|
| P1 | A transfer lost before the move, or after it; a unit in the wrong account; a fork at the slot change | |
| P2 | A replay at the new owner; a debit by the former owner, or too early by the new one; shards that disagree on the owner; a double count; an overdraft; an altered credit | |
| P3 | A stale read at the former owner; a read of an unfinished import; a wrong balance; a false rejection | |
| P4 | `expired` from either owner for a paid transfer; a skipped credit | `settled` at the time of `committed` |
| P5 | A second hash | No assignment records at all |

The checker accepted `settled` if any later block applied the credit. Block times cannot refute it, because they may be
2 s ahead. Send times can: a block that holds a transfer sent after the status did not exist yet. That finds 4 of the 5;
it needs such a transfer at or below the credit's block. A history without assignments is now refused as incomplete.

## Repeating the fault scenarios after the optimizations

At commit 4c77b1a, 17 of 18 older scenarios passed at the first run, as did two [power losses](power-loss.md). The faults
that turned up were all in the scenario runner:

| Fault | Effect | Fix |
|---|---|---|
| Scores came from the one validator with the highest root height. That favors the slowest to answer. | `capacity-ranking` failed with a timeout. | Any validator at that height may answer. |
| A validator machine took the root committee from a client that had made no request. | On several machines, `root-members` meant the root of the genesis. | The status lists the root members. |
| Each selector waited for the status of every weak validator. | With `mixed`, faults came 2.0-2.8 s late, so a 3 s outage lasted 0.2 s. | The wait is 250 ms if another validator has a new height. |

At commit b6a9f79, 15 of the 18 were repeated and passed; `kill-tenth` and the two `colluders-45` files were not. Faults
came at most 0.3 s late on every machine. Restarts were slower: `kill-all` resumed in 4.8 and 4.1 s, against 3.0 s at
4c77b1a, and `kill-all-repeatedly` in 2.3 s against 1.6 s. The two commits ran on different virtual machines, so this does
not separate code from machine. The limit is 5 s.

## Following the recovery instructions

The manual said that a network resumes by itself after any number of disks is restored. Tried once each on 16 processes:

| Empty disks | Survivors | Result |
|---|---|---|
| 14 | Reachable | It resumed with the right balance. |
| 8 | Paused for 6 s | No answer until they returned, then the right balance |
| 12 | Paused for 6 s | **The 12 finalized root height 1 again.** They dropped that chain when the survivors returned. |
| 5, then 7 more | Paused after the first group | It resumed on the original chain. |

Twelve lost disks exceed the assumption of a third, and no message tells that state from the first start. The manual now
prescribes groups. Refusing an empty start long after the genesis time was not chosen: it would also refuse a network
that starts late, and would not cover a quorum of old backups.

A note is no fix, so each validator now writes its newest epoch beside its key, and votes in no earlier one. That covers empty
and old data directories, and keys restored from a backup of a running network. `TestS6QuorumWithEmptyDisksWaitsForASurvivor`
forks at height 1 without the rule. A quorum that loses data within one epoch, or restores the file with the data, is still not detected.

## Every run of `combined-faults`

No run violated P1-P5. The smaller ones scale the file's rates and attackers down.

| Validators | Commit | Settled, expired | Moves | Longest resume time | Limits |
|---|---|---|---|---|---|
| 28, unthrottled | 4c77b1a | 100,596, 0 | 6 | 1.7 s | Met. Nothing expired, so the validity was cut from 30 s to 10 s for the larger runs. |
| 200, `mixed`, `wan` | 4c77b1a | 636,663, 55,337 | 7 | 13.8 s | Met |
| 1,000, `mixed`, `wan` | d536961 | 1,317,886, 102,114 | 16 | 17.2 s | Met. Faults still came late, so the restart of all followed the kill at once. |
| The same on 16 machines instead of 24 | 4970955 | 1,146,843, 273,157 | 20 | 35.7 s | **Missed** 30 s after the restart of all. Fewer machines, paced handshakes and a longer replay are possible causes, and were not separated. |
| 28, unthrottled | 84f4807 | 100,596, 0 | 6 | 2.8 s | **Missed `min_audits`**: one audit of two. The second needs a copy above 64 KiB, which probably did not occur at this size. |
| 200, `mixed`, `wan` | b6a9f79 | 626,254, 65,746 | 9 | 13.3 s | Met |

## Promises outside the history checker

A model that wrote none of the product listed the documents' promises, and compared them with `salvora-lab check`.

| Promise | Checked by |
|---|---|
| P1-P4, the three parts of `settled`, one payment after resends, final `rejected` and `expired`, ordered reads, slot moves | The history checker, if the run has such events. `retail` causes no rejections. |
| P5 | The checker, on the hashes that validators report after the run |
| Unaided recovery from an old or empty disk, with no penalty | Scenarios and the runs below. The checker sees neither readiness nor penalties. |
| A payout pays each row once; a history sums to the balance | Package tests and the runs below |
| Penalties for misbehavior, isolation of a stalled committee, fair trust | Scenarios only |
| Proofs for 24 hours, clocks, proxies and migration | Package tests only |

These runs used 12 processes in 2 committees, with a fee, an account price and 20 s epochs, at c65803d. Figures are measured.

| Trial | Result |
|---|---|
| 28 restarts of the root leader and up to two others at 100 transfers/s, with empty disks or ones 0.2-3 s old | No violation, expiry or penalty. Each was ready within 3.8 s. |
| 38 more, in which all 12 were killed too | The same, within 3.0 s |
| 40 histories with 7,128 committed events, a rejection, 85 account prices and 276 rewards | Each summed to its balance. |
| A new gateway after every disk had been wiped in turn | It reported a gap. A holder does not refill its archive, although the manual said that peers supply everything. |
| 20 payouts of 300 rows, repeated with a record, key or index that was intact, moved, cut or deleted | **Two paid 44 rows twice**: a record without its last file, passed under another name. |
| The same and 4 more at 3a00966, which also counts files by a record's first transfer | Each paid the expected amount. |
| A single payment's `--record` cut to 50 bytes, and to 0 | The first was refused. An empty file counts as a new record, so it paid again, like a deleted one. |

At 63b044f, the 24 payouts, 40 histories and 27 further restarts, 14 of them of all validators, passed again.

## 1,000 processes at 63b044f

One measured run: `wide`, `mixed`, `wan`, `--round 333ms --fee 1 --account-price 2` and 30 s epochs, on 22 virtual machines of 8 cores.
`salvora-lab check` ran beside `bench --rate 10000 --duration 180s --spend-chains 256 --read-rate 200`. A power loss drops unsynced writes.

| Second | Fault | p99 of that 10 s window |
|---|---|---|
| 0 | None | 1.9 s |
| 21 | One machine loses power for 5 s | 2.8 s |
| 39 | Another does, and 5 of its validators are wiped | 1.9 s |
| 54 | One is paused for 10 s | 2.0 s |
| 69 | One loses power, and 5 of its validators are rolled back by 35 s | 3.1 s |
| 91 | A partition in halves for 12 s | 18.3 s |
| 134 | All lose power for 8 s, and 6 validators are wiped | 21.6 s |

| Promise | Record | Violations |
|---|---|---|
| P1, P4, one payment after resends | 1,823,964 transfers in 19,726 blocks, through 5 reshuffles; 40 slots moved. All 1,800,000 scheduled ones settled. | 0 |
| P2 | The replay, 376,838 account prices, and two audits of 30 million accounts | 0 |
| P3 | 77,614 reads. 93 reads timed out. | 0 |
| `settled` | 23,708 immediate spends, and 23,699 reads without tokens | 0 |
| P5 | 14 epochs, each with one hash from at least 912 validators | 0 |
| No honest validator is penalized | In the epoch that opened 46 s after the last restart, all had a seat and no penalty, and 999 had full trust. | 0 |
| Unaided recovery | 15 of the 16 wiped or rolled-back validators were ready at the end. The other was `weak`. | **Not shown for `weak`** |

All 900 faster validators were ready at the first poll, 64 s after the last restart. Of the 100 `weak` ones, 3 were ready after 105 s, when the run
ended. The three logs that were read show snapshot downloads that reshuffles overtook: one takes [about 50 s](../decisions/state-sync.md#snapshot-or-blocks). Readiness was not polled
under load before the faults, and the power loss erased the earlier logs, so the run does not separate the faults from the load.

The rollback's copies were not synced, so the last power loss also emptied 85 holder lists and a snapshot. Their validators recovered unaided.
No scheduled transfer expired or was rejected, and no validator cheated, so the run does not test those cases.

## The check repeated at 7a0df85

Two [protocol fixes](../decisions/simulator.md#two-failures-in-10000-seeds-at-63b044f) followed that run. Their tests fail without them, and both seeds pass.
Each run below was measured once on 6 shared cores, with 2 committees, a fee, an account price and spend chains. Data was on tmpfs, so no run tests power loss.

| Run | Settled, expired | Checked transfers, reads | Violations |
|---|---|---|---|
| 16 processes for 180 s: 22 kills, pauses and wipes of root and shard leaders, and 5 kills of all. Three of those outlasted the validity of 10 s. | 51,076, 2,924 | 60,361, 20,154 | 0 |
| `settled-cheating-leaders` with 6 attackers of 20 | 30,000, 0 | 38,817, 9,982 | 0 |
| The same with 4 attackers: `equivocate-root`, `mutate-messages`, `lie-to-clients`, `forge-signatures` | 30,000, 0 | 42,027, 13,188 | 0 |

No honest validator was penalized. Only the tests and the seeds are known to reach the two fixed cases.

Over plain HTTP, 16 nodes answered all 4,032 transfers with a bad signature with `invalid_argument`, for payers in both shards. The 1,344 correctly
signed ones then paid once each. A corrupt copy sent after the payment got HTTP 200 in 6 of 1,344 calls. The three whose status was recorded
were `settled`, which is true: a status belongs to the body, and its proof probably arrived before the signature check ended.

## The check repeated at 78146f7

The 16-process run was measured once more, with the same 27 faults: 51,146 transfers settled and 2,854 expired. The checker found no violation
in 61,100 transfers and 21,021 reads. In the next epoch, all 16 validators had a seat and none had a penalty.

A temporary test sent one root member [forwarded proposal signatures](scenario-failures.md#a-root-leader-equivocated-without-a-penalty):

| Input | Result at 78146f7 |
|---|---|
| The leader's signature for another view, epoch, vote kind or network | Refused as invalid, with no report |
| 100,000 forged signatures, for views that include 0 and 2^64-1 | No panic, report or forwarding, and 64 stored entries. Forged entries count, so they can shorten the comparison to four runs. |
| A second valid signature on the same hash, made with another nonce, 10,000 times | No report. **Each copy costs two signature checks (76 µs) and returns no error, so its sender is not throttled.** It needs a faulty leader's key. The round-robin inbox limits the delay of other messages, which was not measured. |
