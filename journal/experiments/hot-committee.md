# Episodes of the hottest committee

## Problem

At 60,000/s on 40 committees with 333 ms rounds, 39 had a p99 of 2.1 s. The hottest payer's committee, at 4,400/s, had episodes of 6-25 s.
**We found two amplifiers and removed one. The trigger is not isolated, and 40 committees were not run again.**

Unless noted, figures are measured with 3 committees of 25, `mixed`, `wan`, 333 ms rounds and 2.25 million accounts. One payer sent 3,000/s
beside 4,200/s of uniform load. Trial builds had the block interval of 40 shards, and logged certificates, pauses and the client's window.

## Diagnosis

The load alone caused no episode. Over about 2 minutes, certificates took at most 0.6 s while the machine had spare capacity, also during
reshuffles. A snapshot had only 546 chunks after 90 s. Three clusters degraded in the same seconds, when their machine ran out of CPU and disk capacity.
One of them then showed this sequence.

| Step | Evidence |
|---|---|
| Two blocks in a row arrive over 500 ms late, and members ask the leader to omit them for 15 s. | 10 `desktop` and `rack` machines were paused within 20 s. |
| The nominee is among them, and must fetch the last blocks after they are final. | It stayed 6 blocks behind, and proposed 1.7 s after the closing block. |
| The new leader refuses the backlog, and the payer's window collapses. | From 19,698 to 1,158 in 2.4 s. |
| The window grows by half in each round trip, while the backlog yields to newer transfers. | The client's queue reached 18,585, and was empty after 10 s. |

A trace from 40 committees fits, but logged neither pauses nor windows. Certificates took 1.2 s, the successor lost its term without a block,
and bursts of about 2,200, 3,800, 5,000 and 7,000 transfers followed 2 s apart.

## Change

A nominee or successor cancels its pause. That costs the relays one more recipient. In `TestPausedNomineeReceivesTheClosingBlock`, the time from the
closing block to the successor's first block fell from 521 to 16 ms (simulated, empty blocks).

## Rejected: restoring the client's window

After a round without a refusal, the window became the geometric mean of its values before and after the refusals
([patch](hot-committee-window.patch), on bfbdcc1). In the client's model, the longest latency after a stall of 4 s fell from 11.0 to 7.0 s. The arithmetic
mean gave 6.3 s, but sent too many copies in the overload test.

**Real processes showed no gain for either change.** The table has the worst committee's p99, one figure for each run. The first two columns share one cluster
and the last two another, whose committees differ. The window fell below 2,000 in only one of these runs, so the faults rarely reproduce the episode.

| Fault | Before | Window | Nominee | Both |
|---|---|---|---|---|
| 18 members stop for 3.8 s, in four growing steps | 5.3 s | | | 7.0 s, after a `weak` leader lost a term in epoch 1 |
| The payer adds 15,000 transfers at once | 2.6 s | 2.0 s | 2.6 s | 2.4 s |
| The nominee stops for 4 s; the payer sends 5,000/s | 3.4 s | 2.9 s | 2.8 s | 3.7 s |
| The cluster has 4 cores for 12 s | 4.7, 6.3 s | 5.0 s | 5.9 s | 8.5, 7.8 s |

## Open

[committee-collapse.md](committee-collapse.md) has the causes that were found later.

- With 4 cores, 35 machines of each cluster paused the hot shard's blocks at some time, most of them `desktop` or `rack`. A pause of 15 s is meant for a slow link.
  Starting at 2 s and doubling for each repetition is the next thing to try.
- The stop of epochs under internet conditions was not reproduced, and the inflated scores of `home` machines were not examined.
