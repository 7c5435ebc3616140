# Independent check of takeovers, holds and restarts

An independent tester (a model) that wrote none of the code checked 8d159bf9 to cacc1f00 while those changes landed. It used the unchanged
programs as separate processes, on loopback and 4 shared cores. It found seven faults. Each is fixed, and its script then passed.

## Method

A driver records every call and answer of JSON, gRPC and Go clients, of feeds and of audits, and all final blocks. Its load has overdrafts,
duplicates, reused ids, altered signatures, spends of fresh credits, and skew that moves slots. For holds it races captures, a void,
the payer's own spends and the expiry, and sends vouchers of other holds.

A separate model in Python replays the blocks. It compares each status, balance, held amount, hold record, audit, feed and history with the replay,
and looks for honest validators with a penalty. It reported all 16 errors that were planted in a clean record. The driver checks each block's
payer and capture signatures with the standard library, but trusts the Go client's verification of blocks.

Faults are drawn at random: kills, pauses, wipes and rollbacks of members, leaders, committees and the gateway; kills of all validators; partitions; and packet loss.

## Recorded runs

All figures are measured. Shapes are validators/committees.

| Commit | Shape | Also | Executed transfers | Faults | Violations |
|---|---|---|---|---|---|
| 8d159bf9 | 12/3 | | 16,493 | 0 | 0 |
| 593cd037 | 12/3 | | 50,778 | 29 | 0 |
| 593cd037 | 15/3 | A fifth hides certificates | 55,492 | 47 | 0 |
| cda54cbf | 14/2 | A root of 7 | 49,717 | 48 | 0 |
| f02b313a | 8/2 | An upgrade | 19,794 | 21 | 0 |
| f02b313a | 15/2 | A third committee starts and retires | 40,976 | 0 | 126 unresolved: find 4 |
| 8a7df96d | 15/2 | The same without spare shards, and two key replacements | 34,966 | 28 | 0 |
| 395142fe | 15/3 | A fifth equivocates, forges certificates and stages false credits | 22,675 | 21 | 0 |
| 395142fe | 8/2 | Frequent restarts | 26,260 | 44 | 0 |
| c86b4b07 | 12/2 | An upgrade, four key replacements, three outbound-only validators | 38,562 | 33 | 0 |
| 67901fc2 | 15/2 | Growth and retirement beside spare shards, key replacements | 34,598 | 54 | 0 |
| d8bfd8d5 | 16/2 | `mixed`, `wan`, a fifth with leader faults | 51,930 | 17 | A weak validator did not answer within 1 s |
| d8bfd8d5 | 8/2 | `mixed`, overloaded at 4,000 transfers/s | 333,077 | 9 | No wrong answer; see the leads |
| 2ec13bed | 12/3 | A root of 8 | 55,076 | 31 | 0 |
| 2ec13bed | 15/2 | Growth, retirement, an upgrade and key replacements together | 34,790 | 47 | 0 |
| cacc1f00 | 15/3 | A fifth hides and forges certificates, and has leader faults | 24,973 | 19 | 0 |
| cacc1f00 | 8/2 | Frequent restarts | 23,253 | 52 | 0 |

## Other checks

| Check | Result |
|---|---|
| 47 random reverts of most validators beside a holder that runs, is paused, restarts, is slow or has new keys | Two forks, both find 5 |
| 688 named payments and payouts with 29,418 rows, repeated from three directories with 270 kills and deleted journals. Validators fail, committees start, retire and start again, and the ledger then moves to a new genesis. | Each payee has its exact total. Two repetitions exited with 3, after an archive scan of 25 s on saturated cores. |
| Holds across an export and an import | Remainders, limits, histories and audits agree |
| Migration of killed clusters of eb550a5, b671b9f and b4ee068 | Equal balances, and payments continue |
| Key replacement beside a pause, a kill, a wipe, an interrupted command and an absent validator: 8 cases | All become ready |
| An upgrade in which up to 4 of the 6 new executables are rolled back near the activation: 5 runs | The old ones exit and name the version; payments resume after their upgrade |
| An x402 seller that is killed 8 times | 4,207 responses and 4,213 charges. The buyer also restarted twice, which probably left 6 interrupted requests unrepeated. |

## Finds

| | Fault | Cause | Fix |
|---|---|---|---|
| 1 | An x402 request that ended with 502 was charged | A capture included the requests in flight | b62e268c |
| 2 | After one broken connection, a hold got 402 for ever | `net/http` resent a charged voucher, and the buyer took the refusal for no charge | b62e268c |
| 3 | The same after a buyer's restart, in 5 of 8 runs | A higher concurrent voucher hid the earlier process's total | b62e268c |
| 4 | With an inactive shard, an old transfer stayed `pruned` instead of `expired` | The search waited for a block of every shard | 5719de84 |
| 5 | A fork reversed a settled payment. A root quorum had run on copies of its directories, and returned to the originals within 10 s. | The record in shared memory was named by the lock file, so a process on a copy never withdrew it | 382c3b8c |
| 6 | A member of a committee that fills up or has retired failed `/ready` | Readiness needed a replica of the closed shard | 197d3176 |
| 7 | After a fork, the holder of the shorter lost chain overwrote it instead of exiting | Only heights and times were compared | cacc1f00 |

Find 5 remained possible as a failover to other machines and back within 10 s, until [the record was removed](../decisions/restart-recheck.md#the-record-in-shared-memory).

Finds 1, 2, 3 and 5 came from reading the code, 4 from a recorded run, and 6 and 7 from unexpected output of other checks.

## Wrong guesses

- An overlay file system does not emulate a snapshot: a copy-up changes a file's birth time, so the validator detects a copy. Keeping the original directory
  as the snapshot works, and led to find 5.
- The first script for find 4 passed, because its payers were busy and their own blocks proved their shard. It needs idle payers.
- I expected a validator that misses its own key replacement to stay locked out. It recovered in each case.

## Leads without a result

- In the overloaded run, 68,160 concurrent look-ups of pruned outcomes did not end within 90 s. Five transfers that a node had accepted expired without a
  resend. Two validators were not ready a minute after the last fault, and one logged a recovered panic of Go's HTTP/2 server, `can't close stream in state Closed`.
- In most runs with wipes or rollbacks, an unthrottled validator became light. In the one case that I read, it had been paused for 3 s, and was light for 4 s. With long epochs it may last longer.
- A root quorum that reverts to before its own key replacements exits, and the network halts. I did not test the recovery with the new keys.
- An honest peer's lease was logged as an invalid message in a run with key replacements.
- A voucher's sequence starts at the buyer's clock. By the code, a successor whose clock is before the previous process's start gets `stale_voucher` until it restarts.
- Not tested: the TypeScript client and its x402 parts, power loss, clock steps, memory snapshots, roots of over 15, and a forged header
  with close to a third of the root faulty.
