# Where the slowest payments spend their time

## Problem

With 1,000 mixed validators and `wan`, the worst committee's p99 to `settled` was 3.0-4.5 s, and single committees had
episodes of 7-10 s. A trial build logged each step of every block on every validator. It could also switch each change on a
running network, or for half of the validators.

All figures are measured with `retail`, `--hardware mixed --network wan` and six 8-core virtual machines. Only the last run had
an audit. Except under "Stalls", percentiles come from the logs, and describe payments between two shards.

## The path

| Step, ms: p50 / p99 | 2 x 50, 3 million accounts and 7,500/s each, 300 ms rounds | 8 x 30, root 120, 2,000/s each, 250 ms rounds |
|---|---|---|
| Submit to the start of a block, for its median transfer | 231 / 303 | 203 / 280 |
| Certificate | 339 / 519 | 249 / 358 |
| Until a root leader proposes the header | 119 / 389 | 112 / 373 |
| Root finality | 381 / 470 | 429 / 520 |
| Until the destination starts a block | 66 / 258 | 50 / 278 |
| Its certificate | 334 / 501 | 243 / 349 |
| Until a root leader proposes that header | 117 / 388 | 113 / 362 |
| Total to `committed` | 1,093 / 1,519 | 1,029 / 1,401 |
| Total to `settled`, after root finality again | 1,993 / 2,534 | 1,918 / 2,432 |

The runs had two and four epoch switches. No step dominates: a payment takes about 20 one-way delays, and waits three times for a
round. The p99 is the median plus about two rounds. Only [early credits](../decisions/early-credits.md) remove a whole step.

## Changes

| Change | Commit | Without | With |
|---|---|---|---|
| A leader needs half of the top third's capacity, not of the median | 93ebe28 | In `wide`, 8 terms after epoch 2 had leaders with 0.15 cores. All six slow committees had such a leader under load | Tested only in the state machine |
| Margin for the hop to the root leader: half of the certificate's latency up to 100 ms, not a quarter | 2bcbb57 | 22% of blocks missed their round; commit p99 1,335 ms; settle p50 1,801, p99 2,308 | 7%; 1,304; 1,864 and 2,302 |
| 12 non-final blocks instead of 8 | c59dc73 | Settle p50 1,864, p99 2,302 ms | 1,836 and 2,293 |
| A fast leader sends small blocks directly | 2baee3f | Certificate 233, 222, 222 ms; settle p50 1,852, 1,805, 1,772; p99 2,356, 2,127, 2,179 | 173, 168, 179; 1,665, 1,659, 1,700; 2,172, 2,002, 2,127 |
| Weaker members write every second snapshot | c967e45 | Writing took 3.9% of a 0.5-core member's CPU time | 1.9%; no change in vote latency |

The margin and the depth were each measured in one pair of windows of 12-25 s on 8 x 30, so their effect on latency is within the noise.
Direct sends had three alternating pairs of 10-15 s, at 1,500/s per committee. They apply to a committee of 100 only below
about 900/s, and to its credit blocks below about 3,500/s (extrapolated).

## Stalls

At 9,000/s per committee, 2 x 50 reproduced the large network's tail (3 million accounts each, root 60, 250 ms rounds, 50 s
epochs). About 30 members can keep up and 27 must vote. The logs of the late voters showed two causes.

- **A checkpoint at a multiple of 1,024 blocks removed the pace of the epoch's snapshot write.** All writers then finished two
  snapshots at full speed, and voted 1-2 s late. A loaded shard reaches such a height about every 200 s.
- **A mover's replay starved its votes.** Between two replayed blocks of 50-130 ms, its loop handled messages for only 5 ms. It
  also started the next block before it noticed that a vote was due.

| Build | Worst committee's settle p99, s | Commit p99, s | Settle p99 of the first / the other 10 s windows, s | Movers' votes, p90 / p99, ms |
|---|---|---|---|---|
| The changes above; depth 8 for half of the run | 4.52 | 3.52 | 2.7 / 2.3-5.4 | 568 / 1,156 |
| Votes before replay (eca81f1), bounded write steps (cc650b8) | 3.36 | 2.50 | 4.3 / 2.3-2.7 | 461 / 814 |
| Both writes stay paced (418e07c) | 2.41 | 1.44 | 3.4 / 2.2-2.7 | not logged |

Each row is one run of 125-150 s with three switches, in this order on one network. The last two began under a minute after a
restart of all validators. The first began in epoch 3, when committees were less balanced, so the rows may overstate the gains.

## What failed

| Attempt | Result |
|---|---|
| Let the shard loop preempt the collector and background work on an emulated CPU, as a real machine would | The p99 of movers' votes fell from 742 to 523 ms, and that of others from 521 to 491. But with two reserved shares, a saturated process used 0.14-0.16 cores of 0.1 for a second. Not kept, so the emulation stays pessimistic here |
| Evict synced file data from the page cache, so that writes reuse warm pages | Writes took 2.0% and 3.1% of CPU time, against 1.9% and 2.0% without. They had taken 10% only in the first run on new machines |
| Collapse the heap into huge pages | 4% less CPU time, but later votes: p99 296 against 282 ms |
| Another 40 ms of margin | 3% of blocks missed, but settle p50 rose by 80 ms and p99 fell by only 30 |
| Twice the heap headroom | The collector took 3.7% of CPU time instead of 6.7%, but the p99 of votes was 645 ms against 554 |

## Wrong guesses

- **"A late write step makes the next one larger."** It could, and steps are now bounded. But the long steps stayed: both cases
  were ten blocks after a multiple of 1,024.
- **"Movers always set the tail."** At 7,500/s, their votes had a p90 of 527 ms in the first run on new machines, and 312 ms in the next, against
  300 ms for other members with 0.5 cores. A collection costs such a member 60-120 ms of CPU time about every 5 s, which matches
  the 230 ms by which its slowest votes are late.
- **"The epoch switch sets the tail."** It costs the root one round. The p99 around switches was 1.01-1.10 times the steady one
  in the four runs without a stall.

## Limits

- The worst 5 s window settled 89-93% of its load in those runs. Settlements come one root block at a
  time, so a change of latency by one 250 ms round moves 5% of a window.
- After 17 of 100 validators stopped at 7,500/s per committee, quorums needed members with 0.15 cores. Those are saturated and vote
  after 0.9 s at the median. Throughput held for 90 s, with a median of 3.2 s and a p99 of 15 s. Their profile is flat: execution
  takes 44%, and no function over 10%.
- The median member received 237-276 B per transfer at 9,000/s, snapshot downloads included.
