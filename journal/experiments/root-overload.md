# The root under load

## Problem

With 40 shards, a root of 400, `mixed`, 250 ms rounds and 60,000 transfers/s, real processes had a median of 2.1 s under `wan`, where
simulation gave 1.3 s. Under internet conditions they [did not keep up](../decisions/root-distribution.md).

Trial builds logged the time of every proposal, certificate and nullify vote. The simulator reproduced the slow state once it charged for handshakes,
and a trial build multiplied its CPU costs by 1.4.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Three leaders each took 3,000 votes and sent 3,200 certificates a second, for 3 s. | They fell up to 1.5 s behind, a `rack` too, and then missed their own run (measured). | Above 128 seats, later leaders take turns. The leader is only their backup. |
| After 250 ms a leader reminded every member whose vote it had not yet counted. | A slow leader paid 400 more messages, and members voted again. | The retry of a large root waits 1 s. Root proposals have no receipts. |
| The quorum needs `home` members, whose root loop had at most a third of their CPU. | Views took 350 ms (simulated). | On one thread, a member's other loops wait up to 150 ms for the root loop. |
| Lateness added up over a run. | At 350 ms a view, the third or fourth timed out (simulated). | A proposal is due one round after the previous view began. |
| Successors reported honest leaders for omissions. | A handover vote reached the leader before its nomination was final there. One report cost 700 ms (simulated). | Handovers are not reported. An item's age ends when the block arrives. |
| Relays were drawn again when the epoch opened. One changed candidate shifted all groups. | About 10,000 handshakes in that second (simulated; preset scores exaggerate the change). | Relays keep their indices. Nominees also connect before their term. |
| Pending headers were resent every 3 rounds. | Half of a leader's submitted bytes, and more in a stall (computed). | Resends count final blocks. |

The first guesses were timeout votes and the pool's repeated checks. Neither stood out in a trace. Saturated `home` members were the second guess, and
were the simulator's bottleneck. On real machines the collectors mattered more. Those had been [added](../decisions/root-failure-handling.md#pace-at-40-shards)
for a simulated gain of 28 ms, but the simulator charges only 20 us for a message.

## Results

Measured on 24 machines of 8 cores under `wan`, one run each. The machines were up to 88% busy. Rows add up, and other components changed between them.

| Build | Nullified runs | Notarized after, median | Settled, median | p99 of the worst committee, and of the next |
|---|---|---|---|---|
| Before | 15 in 41 s | 416 ms | 2.1 s | 7.9, 3.7 s (an earlier run) |
| The leader collects only notarizations; priority on slow members; the rules for lateness, reports and resends; smaller fragments | 10 in 79 s | 401 ms | 1.81 s | 11.7, 3.8 s |
| The leader is a backup, sends no reminders and has priority (ea8c554) | 5 in 87 s | 318 ms | 1.57 s | 18.7, 3.1 s |
| The same with 333 ms rounds | 0 in 91 s | 265 ms | 1.55 s | 2.8, 2.1 s |

In the run of 18.7 s, the hottest committee lost a term and had no certificate for 4.3 s. Reshuffles were not invisible in either of the last two runs.

Under internet conditions, on 64 machines with 350 ms rounds, cee83f9 sustained 60,000/s for 100 s (measured, one run). The median was 1.63 s and the
committees' p99 2.2 s, except for one payee committee with 5.4 s in the last window. One run of a root leader was nullified. Neither 250 ms rounds nor recovery
from a stall was measured there.

Simulated: 1,000 validators, preset scores, 11-12 s with one reshuffle, one run each. "Stress" is internet conditions, CPU costs of 1.4 times the
usual and a root leader that pauses for 2 s.

| Build | Stress: p50 / p99 | Resends | `wan`: p50 / worst p99 |
|---|---|---|---|
| Before | 1.88 / 2.79 s | 38% | |
| Rules for lateness, report age and resends; smaller fragments | 1.91 / 3.88 s | 37% | 1.27 / 2.19 s |
| Priority on slow members, no reports of handovers | 1.68 / 2.92 s | 15% | |
| The leader collects only notarizations | 1.52 / 2.46 s | 9% | 1.33 / 1.83 s, with full fragments |
| The leader is a backup; full fragments | 1.59 / 2.73 s | 15% | |
| Stable relays, connected nominees, priority on all members | 1.53 / 2.50 s | 9% | 1.28 / 1.83 s |

Under stress, the worst committee's p99 was above 3 s in every row. In the runs examined, a `home` machine had been drawn as a shard's leader. In 7 s around a reshuffle, without
the pause, stable relays, connected nominees and more lenient reports cut the p99 from 3.41 to 2.09 s.

## Changes to L3 and L5

- **Run length.** Any two consecutive views take at most 1 s, so a leader can keep a run for 2 s instead of 1.5 s. The longest single wait is under 1 s.
  `TestL5BusyQuorumCostsNoView` checks the honest case. With 160 validators, of which a fifth delay, isolate, omit and report falsely, the worst p99
  went from 2.76 to 3.00 s (simulated, 100 s, one run each).
- **Collectors.** If both collectors of a run are silent, the leader sends the certificate 125 ms later. If both cheat and send it only to the leader,
  an honest leader loses its run. That is 4% of the runs when a fifth of the candidates cheat, and 11% for a third (computed). Nobody is excluded for it (L4).
- **Handovers.** A root leader can omit one for its own run. The old shard leader serves meanwhile.

## Rejected

- **Fragments of a third of the size** ([patch](root-overload-fragments.patch), on 06cbe41) notarized about 30 ms sooner under `wan` (simulated). They
  double the messages of relays and members, and a root whose relays are all silent made less progress.
- **500 ms rounds.** Under stress the p50 was 1.94 s, the p99 2.5 s in quiet seconds and 3.8 s at the pause (simulated).
- **250 ms rounds as the default of large networks.** The median is no better than at 333 ms, and the tail is worse.

## Why a p99 of 1.5 s is missed

| Step under `wan`, median | Simulated, 250 ms rounds | Measured, 333 ms rounds |
|---|---|---|
| Certificate of the credit's block | 225 ms | 253 ms |
| To a root proposal | 195 ms | 254 ms |
| Final at a root member | 461 ms | 503 ms |
| Final at a follower | 61 ms | 71 ms |
| The remainder: ingress, and the waits for two shard blocks | 339 ms | 472 ms |

A payment waits for three blocks, each up to a round. The prototype that reached 1.2 s had shard blocks twice as often, and sent root blocks whole.
Shorter intervals need CPU time that `home` members of the root lack: they verify one certificate per shard and round.
