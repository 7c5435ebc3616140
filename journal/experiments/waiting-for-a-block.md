# Waiting for a block

## Problem

In three traces of 1,000 processes at 7a378481, the slowest 1% of the payments lost most of their time before their block was built: 0.7 s at 40 x 25 and 60,000/s,
2.6 s at 10 x 100 and 30,000/s, and 12 s at 40 x 25 and 120,000/s. The typical wait was 0.2 s. Their leaders were often idle.
[time-breakdown.patch](time-breakdown.patch) logged each block. It does not log the client's window or excluded transfers, so those were inferred, and then seen in the simulator.

## Episodes (measured)

**The idle leader is usually the successor.** The summary charges a payment to the leader that included it, but the payment waited under the one before.

| Run and shard | Sequence | Where the transfers were |
|---|---|---|
| 60,000/s, shard 4 | The leader's builds grew from 60 to 700 ms within 2.5 s. Its successor needed 0.8 s for a first block and was as slow. The next epoch's leader drained the backlog in 0.8 s. | At slow leaders, for 3 s |
| 60,000/s, shard 6 | The leader took 500 ms for a build and fell silent. The successor built 5,000/s for 1 s beside a load of 4,300/s and up to 4,200 queued, with certificates of 300-550 ms. | In its queue, behind the first limit |
| 30,000/s, shard 3, 15-21 s | After a slow leader, the successor built 3,500/s beside a load of 3,000/s. After 1.4 s most of its 47 timeout votes were cast, for late service. Its last block removed 2,254 transfers from the queue and held 118. | In its queue, behind the first limit and duplicates |
| The same, 21-29 s | The third leader's queue was empty, and a third of its blocks had 0 or 1 transfers. Bursts of 5,000-7,000 came every 1.6 s. Payments took up to 3 s. | In the client |
| 120,000/s, shard 8 | One payer sent about 6,000 of 8,700/s. Handovers took 3.7 s once, and otherwise began with blocks of 100-700 beside 4,000-12,000 queued. New payments took 3.5 s, and older ones up to 48 s. 37,599 expired. | In the client, behind the payer's own newer transfers |

The slow credits of 60,000/s are mostly the same episodes, seen from other shards: seven of the ten worst pairs of payee shard and time are at a takeover in that shard. We found no fault of the pushes.

## Cases (simulated)

All use `simulate-scale --hardware mixed` with one committee. A trial build added a fault that multiplies a machine's CPU times by 5, a burst for the whole run, and a step down of the load.
A list has one figure for each seed. Any change of a hash redraws the seeds, so only the figures of one row are comparable. Near capacity, seeds differ more than most changes do.

| Case | Network | Load and faults |
|---|---|---|
| Slow leaders | 25, `--cpu-factor 2.2`, 50 ms more round trip, 40% stall | 3,000/s. The root leader pauses, and the shard's leaders at 4, 7 and 10 s become slow. |
| Hot payer | The same at factor 2 | One payer at 6,000/s beside 2,000/s. Two pauses of root leaders, and one of the shard's leader. |
| Handovers | The same at factor 1.8 | 7,000/s |
| Flood | 25 at factor 2.5 | One payer at 14,000/s for 10 s, beside 2,000/s |
| Overload | 10 at factor 5, which carry about 2,800/s | 12,000/s for 14 s, then 1,200/s. A longer version has 5,600/s, then 1,400/s until the backlog ends. |
| Attacks | 50 at factor 1.5 | 3,000/s, with the behaviors of `slow-service-fifth` and `cheating-fifth` |

## Changes

| Wrong rule | Change | Case | p99 before, s | After |
|---|---|---|---|---|
| A successor started at the proven rate. That is the load, so it drained nothing until a full block was certified. | It starts at the measured capacity, up to twice the proven rate. | Slow leaders, with the other changes | 3.4, 8.0, 4.2, 3.4, 4.8, 12.3, 4.1, 6.1 | 3.1, 4.4, 4.1, 3.4, 4.8, 5.2, 4.4, 4.3 |
| One payer's backlog yielded to its own newer transfers. | It is sent in order, unless other payers have a backlog too. | Hot payer | 13.3, 22.5, 22.3, 15.8 | 7.2, 12.1, 12.1, 8.0 |
| Any report of 250 ms counted as load. An idle committee needs that for a certificate, so the shared window stayed at 256. | Only the time above the shortest reported certificate counts. | Slow leaders, two seeds in which the window closed | 11.8, 17.4 | 5.6, 14.6 |
| Only one payer's window opened for a short backlog. | The shared one opens to twice the proven rate. | The same, alone | 11.8, 17.4 | 6.4, 10.6 |
| | Both | The same, and a third such seed of 12 | 11.8, 17.4, 11.2 | 5.6, 9.4, 9.5 |
| A duplicate cost a signature check and its share of the block limit. | After a block with many, and for a term's first block, the leader looks up its whole queue. | Handovers | 2.7, 2.2, 23.8, 2.6, 2.1, 3.4 | 2.2, 2.2, 3.2, 2.3, 2.0, **26.1** |

The order costs the hot payer's median: 3.4-4.7 s before, and 4.7-10.6 s after. Its transfers are then about equally late.
In the client's model the longest latency fell from 28.1 to 7.0 s.

Duplicates come mostly from members that lag in execution. At one simulated handover nearly all of 8,870 queued transfers were duplicates, and the first nine blocks held 950.
**The gain of that change is not separated from noise.** In both slow seeds of its row, the load began with takeovers and the client's window closed. In 12 seeds of slow leaders its mean p99 was 6.3 s against 6.8.
We kept it because the waste is plain in the traces, and a search costs no more than the duplicates that trigger it (estimated at 16 lookups for a signature).

| Check | Before | After |
|---|---|---|
| Flood, the others' p99, with the order alone | 2.3, 2.2, 2.9, 2.9 | 2.5, 2.2, 2.9, **3.5** |
| The same with the search for duplicates alone | The same | 2.4, 2.1, 3.1, **3.4** |
| The same with all changes, on other draws | | 2.0, 2.2, 2.1, 3.0 |
| Overload, mean goodput of 8 seeds, all changes | 2,128/s | 2,235/s |
| Seeds of those with a p99 above 3 s, from 5 s after it | 4 | 3 |
| The longer overload, worst second after it, both window changes | 2.8, 6.4, 4.3, 4.5 | 3.4, 3.0, 3.5, 3.6 |
| `slow-service-fifth`, the successor's rate alone | 10.3, 3.5, 1.7, 1.8 | 9.6, 3.5, 1.7, 1.8 |
| `cheating-fifth`, the same | 2.7, 2.8, 2.2, 7.6 | 2.7, 2.8, 2.2, 7.6 |

A cheater that reports a certificate of 1 ms only restores the former rule. A false empty queue draws twice the rate that proofs have shown.
The successor's limit uses no report, and below 2,048/s of proven rate it is unchanged. That should cover the attack on 3 x 100, at 1,500/s, for which [worst-committee.md](worst-committee.md) chose the former rule; we did not run it again.

In the test of [K15](../bugs/bug-k15-committee-falls-behind.md), 12 seeds settled a mean of 14,139 of 30,000 before the changes, and 14,520 after (simulated).

We ran `overload-small` with an overload of 35 s on real processes, once for each build, on 4 cores of a shared machine. **Both runs missed its limits.** With the changes it settled about 4,000/s during
the overload, and had a p99 of 28 s from 5 s after it, 5.4 s from 15 s, and 2.5 s from 35 s. Without them it settled about 1,500/s, and had not recovered after 40 s. One pair of runs cannot show how much of that is noise.

## Rejected

The window options are in a [patch](waiting-for-a-block-windows.patch) for 13d00c7e, with a letter for each.

| Option | Result |
|---|---|
| The shared window opens to its whole short backlog, as one payer's does (C) | 6.3 and 8.8 s with slow leaders. But the end of an overload's backlog then delayed new payments by 7.1 s instead of 2.8. |
| A window of one second of the reported block limit, while the queue is empty (D) | 6.4 and 10.0 s, but 3.4-6.4 s after an overload instead of 2.1-2.5 |
| A fixed 500 ms as load (B) | 5.6 and 13.7 s. The worst second of the longer overload was 3.4-5.6 s instead of 3.0-3.6 with the chosen rule. |
| No latency target without a flood (K) | 6.4 and 14.5 s, and no gain in the client's model |
| One payer's window by the queue's age (A) | The hot payer had 12.8, 21.8, 20.7 and 11.7 s. |
| No window for one payer before 1,024 refusals (F), as a bound | 12.1, 19.7, 6.2 and 10.6 s. So its backlog is mostly a lack of capacity. |
| Pacing the window over a round trip ([patch](waiting-for-a-block-pacing.patch) for 04bcc433) | The bursts suggested it. The hot payer had 3.2, 6.2, 12.5 and 9.1 s instead of 3.4, 5.9, 10.7 and 7.5. |
| One payer's order also beside other backlogs | In the client's model, a large payer's new transfer still waited over 3 s, 5 s after an overload by many. |
| A successor at the measured capacity, without a bound | The same gain, but it is the rule that the attack on 3 x 100 exploited. |

## What stands in the way (measured)

- **The hottest committee is at its capacity at 120,000/s.** While their queues were not empty, `desktop` leaders carried 7,700-8,500/s and a `rack` leader 9,900/s, of 8,700/s offered, beside 2,400 credits/s.
  The members that checked a block before it was final fell from 21 to 12, and the quorum is 13 with the leader. So each certificate waited for the slowest of them, for 700-1,300 ms. Only cheaper transfers, or a slot move of the other payers, can change that.
- **A leader on a starved host keeps its term for 1.5-4 s.** In shard 5 of 10 x 100, builds took 250 ms at 47.0 s and 900 ms at 49.5 s. The first votes came at 48.3 s, and the takeover at 51.4 s.
  A timeout needs 46 of 100 seats, and only members with forwards see late service until the root height is stale too. A leader that resigns by its own build times would save most of that. Not built.
- **A successor can be as slow.** It is drawn by its measured capacity, which does not show a host's stolen time. That happened in shard 4 at 60,000/s, which set that run's worst p99, and in shard 10 at 120,000/s.
- **A window's feedback includes the root.** Its round trip is 1.5-3 s on these hosts, so a closed window still needs several seconds to open. One simulated seed in six collapsed so at 7,000/s, before the window changes.
