# Root failure handling

## Problem

Members waited 1 s for a failed leader, counted absence in certificates, and set the timeout to 3.5 times the median view.
Faulty leaders that used 47% of the timeout raised it to 25-32 s. By sending their successors nothing, they had 15 honest
validators suspended and none of their own (simulated). One struct with 53 methods held both the voting rules and these heuristics.

## Design

`core/simplex` holds validity and voting rules. `service/rootengine` holds every timer, and its package comment lists the rules.

- **Timeout (L5).** It is twice the second shortest first view of the last 8 runs, and at least 500 ms. Faulty leaders must hold 7 of
  8 runs to raise it: 0.3% of windows if they lead a third of all runs (computed). Two timely leaders reset it. The cost is that a
  network which is really slow needs 7 failed runs for each doubling.
- **No exclusions (changes L4 for the root).** A leader decides when its successor sees the last notarization, so a timeout is no
  evidence against that successor. An attacker avoids exclusion anyway by staying just within the timeout. A dead leader sends no
  heartbeat and costs one round trip. So exclusion could only hurt honest leaders, and the root has none.
  `TestL5SlowMinorityThatIsolatesItsSuccessorsGainsNothing` checks that no honest leader loses a view.
- **Omitted headers (L3).** Members cannot afford to receive every header, so the next two leaders report an overdue one. A false
  report cuts a run from four blocks to two. A report sent before the block was rejected on paper: the leader would include only that header.
- **Run length.** Four proposals are due within 1 s. A leader that uses all its lateness keeps a run for 1.5 s,
  and [now for 2 s](../experiments/root-overload.md#changes-to-l3-and-l5).

## Attacks and kills

Simulated: 100 validators, `mixed`, `wan`, 20% attackers, 100 s, one run each.

| Fault | p50 | Worst committee's p99 |
|---|---|---|
| Root leader and 10% killed (20 s) | 0.95 s | 1.45 s |
| `censor-headers` | 0.89 s | 1.82 s |
| `never-propose` | 0.91 s | 2.41 s |
| Delay, isolation, false reports and omission, first version | 1.14 s | 4.33 s |
| The same, with each view bounded from its due time | 0.93 s | 2.71 s |
| The same, with all changes below and another leader schedule | 0.86 s | 3.75 s |

In the first version a pipelined proposal restarted the timeout in every view. The attacker's delay was 300 ms per step against that
version, and 200 ms against the second, which ends a run at 300 ms.

## Pace at 40 shards

Simulated: 600 validators, 40 shards, a root of 400, 40,000 transfers/s, 125 ms shard blocks, 8 s, one run each. Rows add up.

| Change | Blocks/s | Block size | Notarized after | p50 | Worst committee's p99 |
|---|---|---|---|---|---|
| A leader extends its block after a third of the votes | 2.1 | 52 kB | 403 ms | 2.06 s | 4.57 s |
| Shared hashes, claims and counters coded once | 2.5 | 46 kB | 375 ms | 1.55 s | 3.63 s |
| It extends its block without votes | 3.8 | 33 kB | 325 ms | 1.22 s | 2.56 s |
| The next two leaders collect votes too | 3.8 | 35 kB | 297 ms | 1.16 s | 2.03 s |

The extra collectors add 41% to the root messages of a member, and nothing measurable to its mean CPU time.

A slow round makes the next block larger and slower still. On real machines with loss, one missed view led to blocks of 150-172 kB that
never met the timeout. A block now holds at most 120 headers, taken from all shards in turn.

Above 16 shards, a shard builds one block per round instead of two. Under simulated internet conditions at 20,000/s, without the extra
collectors, that cut the root block from 34 to 19 kB and a member's CPU from 102 to 89 ms/s. The p50 went from 1.33 to 1.30 s and the p99
from 1.88 to 1.74 s, but the worst committee's from 2.15 to 3.15 s; one run of 8 s cannot separate that from noise.

## Fixed cost

Measured: 40 idle validators in 40 shards on a shared machine, 20 s, one run each. Shard snapshots are not included.

| Version | Disk writes | CPU cores |
|---|---|---|
| v0.1.0 | 85 kB/s | 0.032 |
| An idle block's finalize vote shares the next fsync | 75 kB/s | 0.039 |
| Stored blocks compressed against their predecessors | 47 kB/s, or 4.0 GB a day | 0.042 |

CPU did not fall. Shard certificates take 44% of it, root certificates 18% and root signatures 9%. Letting each member check half of
the shard certificates was rejected on paper: 20% faulty members and the 40% that skip a forged one are too near a quorum.
The remaining lever is fewer shard blocks.
