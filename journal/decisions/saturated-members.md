# Saturated members, and who follows a failed leader

Every figure is **simulated** unless stated, mostly in committees of 25 on `mixed` hardware with 50 ms more round trip. CPU costs are the measured ones (x2.4), or x1.5 in
the attacks at under 700/s. Lists go by seed. Any change of the root state redraws the leaders, so only the figures of one row are comparable.

## Problem

Members voted out honest leaders when the quorum was too slow for the load ([quarter-cut-off.md](../experiments/quarter-cut-off.md)). Each takeover abandoned blocks that the slow
members had already executed. Under attack, streaks of faulty leaders set the p99, and terms now last 5 minutes, so a limit that had grown stayed high.

## Decisions

| Change | Case | Before | After |
|---|---|---|---|
| A member blames no leader for its pace while blocks wait for its own execution during over two thirds of the time. One gate in the watchdog covers all three monitors. | 10 members at 4,400/s, six of them on 0.12 cores for 30 s: goodput; takeovers | 487, 664, 684/s; 6, 7, 8 | 943, 964, 895/s; 4, 2, 4 |
| | 10 members, eight on 0.12 cores, at 5,400/s | 541, 383, 534/s; 9, 12, 12 | 638, 673, 728/s; 5, 6, 3 |
| An epoch's second leader is the outgoing one, or one that has completed a term (version 5). | Cheating shard leaders: successors of a failed first leader that cheat too | 6 of 29 | 2 of 35 |
| | The worst p99 of 4 x 25 in the same runs, **no gain** beyond the draw | 3.15, 2.25, 3.20, 2.29 s | 3.19, 2.98, 2.86, 2.87 s |
| Lagging and saturated members vote against late staging and pushes, which follow from root states alone. Full blocks get the higher limit for 4 s after a takeover. | A slow-service attacker leads first in every epoch, at 2,400/s: worst p99 | 5.97, 5.47, 21.3, 3.80 s | 4.26, 5.21, 16.3, 3.79 s |
| A predecessor's final block extends no deadline of a proposal that builds on it. | `withhold-blocks`: from the term's start in the root to the takeover | 1.57, 1.53 s | 0.99, 1.02 s |
| Lagging members vote against silence. A term starts at the capacity of the members that are not absent. A successor's clock starts at its predecessor's last block. | A tenth killed at 4,400/s, **no gain** (the trial also left out members without a connection) | 2.61, 5.75, 2.28, 1.84 s | 2.61, 5.63, 2.25, 1.82 s |
| One limit applies to every gap between blocks, which deletes a rule. | A leader that becomes five times slower, **no gain** | 3.36, 3.55, 3.44, 3.54 s | 3.38, 3.51, 3.44, 3.48 s |

The changes without a gain each correct a verdict that the traces showed to be wrong, or a case that these runs do not reach, and each has a test.

A term returns to the base timeouts after each `TermDuration`, as it did by rotation. Votes then go to one backup at most. With none, one trace showed a leader that withholds its certificates raise the p99 from 2.0 to 2.9 s again.

**What a cheating fifth gains.** A leader can saturate a member only with valid blocks whose parents it has sent, and idle time before a burst counts double against that. A load that
saturates a `home` machine nearly makes it lag, and lagging members had no vote before. A cheater inside the limits can become the second leader, as often as it can become the first.
Unproven members get no more turns than before. A successor with full blocks can censor for about 5 s, instead of 2.

`slow-hot-committee`, reduced to 3 x 30 at costs x1: 5,780 and 24,092 payments were unsettled at d197c9fd, and 630 and 0 at fd99c0b1, which has other changes too.
On real processes (measured, 4 cores, once each), `slow-service-fifth-small` passed with 2.18 s and `pause-leaders` with 1.38 s.

## On 1,000 processes

Measured once at 30f427c1, with `wide` at 60,000/s on hosts that were 10-35% idle.

- **A `home` machine led for 54 s** while a quarter was cut off, and carried 860 of 1,500/s; 25,717 payments expired. Too few fast members were left, so it was a candidate. At most 5 members
  voted against its pace, and the term was a long one. A leader below half of its committee's median capacity now gets only one `TermDuration` (version 5). That has a test, but no large run yet.
- With a tenth killed, the logs cover only the first 4 s. They show five takeovers, each within 0.5 s of the first vote, and two more terms with votes. All committees still had a p99 of 5-6.4 s for 20 s; the cause was not isolated.
- Without a fault, 15 leaders were replaced in 95 s, most within 4 s of a reshuffle. The six whose summaries were read had builds of 250-950 ms, and fast and slow members voted alike.
  Once the outgoing leader was voted out, and then got the epoch's second term too, which cost another 0.3 s.
- `slow-service-fifth-small` on 4 cores, with the later rules: one run **failed** with 5.24 s while the machine's load average was near 200, and the next passed with 1.93 s. The cause was not isolated.
  Over 12 simulated seeds its p99 was 1.5-3.1 s, against 1.8-3.4 s at d197c9fd.

## Rejected

| Trial | Result |
|---|---|
| The share of time that a member spends in execution | It is 30-50% on a member that lags by seconds, because relaying and clients take the rest, and 48% on one that keeps up. |
| Delete the exemption by measured capacity | When the leader is the limit, no member is saturated. At 12,000/s of many payers, members cast 17-33 votes instead of 0-6, two of three leaders lost their term, and the p99 rose from 19.1-20.7 to 22.3-23.6 s. |
| Leave absent members out of that exemption | Not built. Cheaters that miss a sample would lower it to 1,300/s. |
| No such exemption in the first epoch | Each takeover then draws among unmeasured machines. At 4,000/s the p99 was 23, over 30, 13 and 7.2 s instead of 12, 14, 6.3 and 4.9 s. |
| A leader resigns when its loop is blocked for 750 ms | 3.35, 3.30, 3.33, 3.40 s instead of 3.05, 3.22, 3.19, 3.52 s. Other votes come as early. |
| No extra time for large blocks | The same p99 with slow leaders, stalls, loss and overload, but more votes against honest leaders |
| The smallest blocks while a certificate is overdue, so that the queue stays in the leader | With a quorum that needs `home` machines: 6.4, 6.6 and 6.6 s instead of 10.7, 6.1 and 5.8 s. |
| A fixed target of 1.25 s for certificates | 0-10% more goodput for a hot payer, whose neighbors had 2.4-3.05 s instead of 2.2-2.4 s. K29 stays open. |

## What stands in the way

- **A committee that loses its fast quorum.** A tenth killed takes 3 of 15 fast members in 18% of the committees (computed). The `home` members then need 3 s to catch up and
  execute the blocks in flight, and carry 2,300 of 4,400/s. That seed had 5.6-5.8 s under every rule, and the others 1.8-2.6 s.
- **A slow leader is replaced after 1.1-2.4 s.** Members judge a transfer when a block arrives, which is then every 0.7-1 s. The first such block gets 4-11 votes, and 13 are needed.
- **A faulty leader's payments take 3.0-3.6 s at best,** where others take 1.1 s: 1-1.5 s until the verdict, up to 0.4 s until the successor's first block, and often a second root pass.
  Destinations have staged the credits of the dropped blocks, and can stage no others until the root shows the new term. Replacing staged credits would be a change of the ledger's rules.
- **A committee of 25 needs 13 timeout votes.** With 5 or more cheaters it has about 9 honest members that keep up with 2,400/s, and attackers' terms lasted 2.4-7.7 s or the whole epoch.
- **A full load in the first epoch waits 10-12 s** if the first leader is slow. A `home` leader lasts 3.3 s, and its successor drains the backlog at little above the load.
- **K28 stays open.** A header that its leader withholds looks like one that a root leader omits, and is no longer late once the backups submit it.
