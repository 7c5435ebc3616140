# Slot moves

## Problem

Load must never steer validators to a committee, so the only repair for a hot shard is to move accounts. With 128 payers of
one shard sending 60% of the load, that shard commits 2.8 times the mean of four. A move must keep every guarantee, and
delay an account by at most 3 s.

Unless noted, the measurements are of 400 validator processes on six 8-core virtual machines with up to 41% steal time: 4
committees of 100, a root of 100, 250 ms rounds, hardware `mixed`, network `wan`, 2,000 transfers/s. There a *hop*, from a
final root block to the finality of a shard block built on it, takes 3.5 to 4 root blocks.

## Options

| Option | Pause | If the destination stalls | Result |
|---|---|---|---|
| 1. Send credits to the destination at once, then export the slot in the source's stream | 2 hops and the transmission of the slot, for payers | The accounts wait until rotation repairs it | Not built |
| 2. Freeze, drain, import a proved copy in one block, change the owner | 3 hops and the transmission | The root aborts | Built (56462b4); too slow |
| 3. Import in small blocks while the slot is live; freeze; compare digests | 2 hops | The root aborts | Chosen (760626c) |

Option 1 was the original design. It never delays a payment to a moving account, but it cannot be aborted once a credit
has gone to the destination. During the move an account's balance is also split over two shards, so `settled`, balance
reads and tokens would each need a rule for that. A freeze of payers and payees needs none: every write belongs to one
owner, and one version number in tokens orders them.

### Option 2 failed with real committees

With 16 unthrottled validators it balanced the load with an extra wait of 2.8 s (measured). With committees of 100:

- The drain took 7 root blocks, and a block with the copy took over 5 more. The first four moves timed out.
- That block also stalled its shard. The quorum's measured capacity was about 600 kB/s. Two 10 s windows had a p99 of 14 to 15 s.
- An abort started the full cooldown, so the hot slots stayed, and the planner spent its moves on cold ones. After 25 moves
  the busiest shard was still at 2.52 times the mean. An aborted move now has a cooldown of 8 windows.

### Option 3

- **Blocks of 32 KiB** add about 50 ms each at that capacity (extrapolated). The copy took 9 to 11 root blocks (measured).
- **Digests instead of proofs in blocks.** A slot's trie root depends on the order of its writes, and no small part of a
  changing slot can be proved against one final root. So voters accept any records for a slot that they do not own, and
  each committee certifies a hash of the contents. Proofs remain between a relay and the destination's leader, so that
  one faulty relay cannot make every move abort.
- **The last copy comes from a non-final block,** which the digests make safe. The freeze took 8 root blocks, or 2.0 s, in
  each of six traced moves. Waiting for that block's finality would add a hop (extrapolated).
- **The source's leader forwards the frozen transfers** to the destination's, and the root postpones a freeze around an
  epoch switch. Neither gain was measured by itself, and the runs before and after them do not differ beyond their noise.

## Measuring load

| Option | Why not |
|---|---|
| A counter in each slot record | Rehashes hundreds of records in each block, on every member |
| A sample of each block's transfers in its header | About 45% noise for one of 200 hot slots over 30 s (extrapolated), and the leader chooses the order |
| The size of the slot's replay table | Follows the load 2 minutes late, and depends on `valid_until` |
| The growth of that size over 16 blocks | Chosen: exact, and free for each transfer |

The planner starts at 1.5 times the mean because `retail` on 10 shards puts the hot payer's shard at 1.45 (extrapolated),
where a move gains little.

## Results

All measured. The *extra wait* is the longest latency of any payment that a move delayed, minus the run's median.

| Scenario | Commit | Busiest shard over the mean | Moves | Extra wait | Limits |
|---|---|---|---|---|---|
| `hot-shard` | just before 760626c | 2.80, then 1.11 | 6 | 2.69 s | met |
| `hot-shard` | 044202f | 2.80, then 1.08 | 3 | 2.64 s | met |
| `shifting-hot-spot` | just before 760626c | 2.21, then 1.10 | 6 | **3.22 s** | all but the wait |
| `shifting-hot-spot` | 044202f | 2.21, then 1.11 | 8 | **3.47 s** | all but the wait |
| `shifting-hot-spot` | d91c4a2 | 2.21, then 1.07 | 6 | **3.94 s** | all but the wait |

Of the 23 moves of the first four runs, none was aborted, no slot moved twice, and 17 had an extra wait under 3 s. Three of the other six came
within 6 s of an epoch switch, when the median of all payments was 2.6 s instead of 1.8 s. In the worst payments of the other
three, the commit came 2.3 to 2.6 s late, and the credit then took 1.3 to 1.4 s instead of 0.9 s. Windows without any move
had a p99 of up to 7 s in the later two runs, and of up to 15 s right after genesis in the earlier two.

The fifth run has the [latency fixes](../experiments/tail-latency.md), and its load started 60 s after genesis. It settled all 600,000
transfers, with a median of 1.62 s. Its moves came in two batches of three:

| Batch | Extra wait | Median between shards 0 and 1 meanwhile | Slowest payment: committed, settled |
|---|---|---|---|
| From shard 2, at 77 s | 3.92 to 3.94 s | 2.4 to 2.7 s | 4.80 s, 5.56 s |
| From shard 3, at 118 s | 2.87 to 2.92 s | 2.0 to 2.1 s | 3.76 s, 4.54 s |

So a freeze adds 2.5 to 3 s to the latency of that moment, and the limit leaves no slack for another slowdown. The first batch
coincided with a CPU peak that left three hosts 6 to 16% idle, against about 45% on average. Such peaks came once a minute,
the period of beacon key generation; we did not profile them. No term ended by timeout votes. Not tried: postponing a
freeze during key generation.

A wrong guess: that the delayed transfers make the destination's first block too large, so that a lower rate for each move
would help. `hot-shard` then moved more load in each move with a shorter wait, and that limit was not added. The remaining
option is a later freeze for payers than for payees, which needs another way to prove `settled` for old outcomes.

A later trace used the first 150 s of `shifting-hot-spot` with committees of 25, on 9 saturated cores with up to 26% steal time.
The fence took 4 root blocks, the source's last credits 2 to 6 more, and the seal 2 to 4 more. One of the moves timed out. The
extra wait was up to **4.6 s**, and 4,526 transfers expired. Fence and drain are both needed for S17, so the freeze is unchanged.

At 4970955, each file ran once with all 400 validators on one 32-core Zen 5 machine. Both settled every transfer, and missed only the wait.

| Scenario | Extra wait of each move, in s | Median, worst committee's p99 | Steal time: mean, peak |
|---|---|---|---|
| `hot-shard` | **3.47**, 2.97, **3.47** | 1.81 s, 4.13 s | 1%, 17% |
| `shifting-hot-spot` | 2.43, 2.76, 2.73; 2.25, **5.86**, **4.31**; 2.65, 2.64, 2.65 | 1.84 s, 7.00 s | 0%, 8% |

The validators shared one disk, which took 280 MB/s just before the moves of `hot-shard`. Its windows without a move had a p99 of
2.1 to 4.8 s. So these runs do not separate the freeze from the machine. Four small clusters also ran during the first 20 s of the second load.

`hot-payer-neighbors` is `retail` at 3,000/s on 16 committees of 25, at 760626c, with one run for each row:

| `max_epoch_moves` | Moves | Busiest shard at the end | p99 | Worst committee's p99 | Extra wait |
|---|---|---|---|---|---|
| 0 | 0 | 1.75 | 2.38 s | 2.48 s | |
| 8 | 12 | 1.10 | 2.42 s | 2.46 s | 2.38 s |

## Simulator

Seeds 1 to 2,000 just before 760626c and 2,001 to 5,000 at 044202f had no violation, with 4,366 completed and 601 aborted
moves, and 4,744 crashes and partitions aimed at their steps (simulated).

It found one real bug. When the cooldown moved from the start of a move to its end, two moves of one batch could select the
same slot, and 16 of 200 seeds lost funds.

| Planted bug | Failing seeds of 300 |
|---|---|
| Payees are not frozen | 70 |
| The source's inbound streams are not drained | 2 |
| A read ignores the slot version of its tokens | 1 |
| The source's outbound streams are not drained | **0**; `TestS17MoveCompletesOnlyAfterEveryStep` has a case for it |

## Changes of leader during a freeze

With format 2, `shifting-hot-spot` missed its limit with 3.36 s. In shorter copies, the slowest moves overlapped a change of leader in the source or the destination.
The root now postpones a freeze at the start and in the last quarter of their terms. The source's leader also sends no copy, which took 200-540 kB.
A postponed move uses more of its 96 root blocks: one needed 15 of those 24 s.

| Run, measured once each | Before | After |
|---|---|---|
| 4 committees of 25 for 65 s, on one shared machine | 3.3-4.3 s with a change of leader, 1.9-2.0 s without | 1.6-1.9 s |
| `shifting-hot-spot` | **3.36 s**, on other machines | **5.09 s**; 5 of 12 moves exceeded 3 s, and one was aborted |

**The scenario still fails, and the full-size runs show no gain.** The later one (2b5c5d8) met its other limits. It had only six machines of 8 cores, with load averages of 20-31,
and one of them also ran the client and another scenario's checker. Windows without a move had a p99 of up to 3.3 s.
In the worst batch, the leader of one destination became slow after the freeze, and the fence needs a block from every shard. The cause of another batch's 3.66 s is not isolated.
