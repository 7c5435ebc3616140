# Timelines of an attack

[Takeover inside the committee](../decisions/leader-takeover.md) has since replaced the nominees, standbys, exclusions and escalations of this page.

All figures are measured on `cheating-fifth`'s network of 1,000 processes, on virtual machines of 8 cores. Temporary logs gave each
term's leader, blocks and votes. Each row is one run, and the machines differ between rows.

## Problem

While a fifth attacked, the worst p99 was [39-40 s](large-runs.md#attack), honest validators lost trust, and `home` machines led.

The traced run at 72f10f0 did not reproduce that: its longest outage was about 16 s, and only `weak` machines lost trust. So neither the
40 s nor the role of 5969768 is isolated. The run showed these faults instead.

| Observation | Rule |
|---|---|
| The root recorded almost no header for 4.8 and 5.2 s, while its blocks continued | Longer root runs, ended by monitors (fa0b8b7) |
| Four of nine epochs were shortened, one of them before any load, so by probe reports | A quorum capacity needs a leader that has served half a term. A leader that fails sooner loses its measurements. |
| Reshuffles cut terms to 2-3 s. Such terms qualified no standby, and one committee had four failed terms in a row. | No nomination in a term's first half. Each leader that reaches a regular nomination becomes a standby. |
| A replacement's first block took 0.7-2.6 s to become final | The next standby stays connected to root leaders and to other shards' leaders. |
| A successor without a block was judged after 6 rounds | After 4: its first block needs no idle interval. |
| At 3 x 100, a leader that 88 members called slow kept its term for 6.5 s | A standby replaces a slow drawn leader at once. |
| `weak` machines kept a loss from epochs before their first heartbeat | A heartbeat in an epoch without votes excuses the whole gap. |
| `home` machines measure 35-50% of the reference, and the filter was at 50% | The filter is at 62%. |

Two more rules follow from reading the code. A shortened epoch may hold only one faulty leader's samples, so a vote in the previous epoch excuses
it (`TestS15ShortEpochWithoutAVoteCostsNoTrust`). A sample that a stall discards still shows who was online.

## Arguments

**L2.** A standby now keeps at least half a term. An attacker that serves nearly all of its term and resigns in favor of a colluder gets
1.5 terms: 45% of the time for 35% of the draws (computed). It must do a leader's work for that time, and is excluded afterwards. A
reshuffle takes up to half a term longer to reach a shard.

**L3.** A successor is announced a root pass before its term starts, and 4 rounds are also the limit for pulling credits. A predecessor
that delays it further gains an exclusion, and no loss of trust. A slow verdict forces an end only from a drawn leader to a standby, so a committee that is
slow as a whole drops its non-final blocks once for each draw. It needs as many votes as a fault.

**S15.** The new excuses do not count toward the work share, so they earn nothing.

## Results

| Build | Machines | Round | Load | Worst committee's p99 | Honest leaders deposed under load | `home` above the filter |
|---|---|---|---|---|---|---|
| 72f10f0 | 23 | 333 ms | 130 s | Not collected | 1 | 0-3 of 242; 55 in epoch 1 |
| 7be545d with the longer root runs | 23 | 250 ms | Stopped early | Not collected | At least 7 in 130 s; the load averages were 10-38 | Over 160 in epoch 1 |
| 724e57d with 855bc30's change | 32 | 250 ms | 170 s, from epoch 10 | 4.53 s | 0 | 0; 14 in epoch 1 |

The last run used `salvora bench` on the scenario's network, because the scenario's own load missed its start time. Of 2,550,000 transfers none expired; p50 was
1.22 s, over four reshuffles. Attackers led 22 of 150 terms. Eight ended with less trust, down to 9,310, and all 800 honest validators had 10,000.
A faulty term lasted 0.8-2.5 s under load, and its replacement's first block was final 0.7-1.3 s later. No two failed terms were consecutive.
The root, the queue and the machines changed too, so no rule's gain is isolated.

## Failures

- The fault for "only a few old blocks" deposed two honest standbys whose first blocks were in flight. The forced end for slowness made it redundant, so it is gone.
- After a term without a block, a replacement carries about half as much in its first second. Probing only after two such terms broke
  `TestTermsOfAMuchSlowerQuorumMakeProgressAndForgetTheRate`, and was dropped.

## What remains wrong

- Without load, most faulty leaders complete their terms, so their probe reports count. Six of the first ten epochs were short.
- An unmeasured validator gets the median capacity. The second run's first epoch lasted 27 s, which left most validators unmeasured.
- Six of 75 `weak` machines had no heartbeat in the first epoch, and so a trust of 0. The last of them recovered in epoch 7.
- Three leader faults stay open on purpose. Proposing nothing looks like a withheld closing block, and late certificates like a slow root.
  Fewer than 55 witnesses of censorship could be lying. A penalty for any of them could hit an honest leader.
