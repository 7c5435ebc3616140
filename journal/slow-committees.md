# Detecting and repairing a slow committee

## Problem

Scores are medians over 8 epochs, so they show a slowdown after about 4. By then ordinary rotation has already repaired
it. Every validator also needs to name the worst committee, but only a leader knows its queue.

All figures are measured, one run each: 3 committees of 100 on five AMD EPYC virtual machines of 8 cores, with the
client on a sixth and no added delay. [docs/health.md](../docs/health.md#measured-results) has the final runs.

## Signals for a short epoch

| Signal | Result |
|---|---|
| No block for 6 s | Not enough. With 70 weak members, a committee certified an occasional block, and one epoch ran for 55 s while it settled almost nothing. |
| The leader's own load report | Not used: one liar could trigger it. It feeds only the status. |
| One leader's probes | Varied from 181 to 3,700 kB/s between terms on busy hosts. With 1,000 validators, load alone cut it from 1,300 to 130-400 kB/s and shortened an epoch. |
| **Two leaders' probes, run on the root loop** | At saturation it falls from about 700 to 420 kB/s, far from the threshold of a quarter. Unprobed seats count as fast. It fails where it is needed most: terms of 3 s probe too few seats. |
| **Accumulated lag of the head or the credits** | The root observes it itself, and it covers that case. A mid-run slowdown was repaired after 35 s with it and 45 s without. |
| Votes of 46 members that they are too slow | Not built. Attackers could not forge it, but weak members under load were 30 s behind even with their timeout votes. |

With 40 committees and 20% attackers, some committee usually has two faulty leaders in a row (calculated: 80% of the
time). So we bound the harm instead of trusting the signal: 4 short epochs in a row, then at most every second one.

A short epoch keeps the full deadline for movers. Otherwise successive short epochs could fill healthy committees with
members that have no state.

## What failed

- **The first mid-run test** had all 300 validators in the root, and left the hosts 2 to 45% idle. It missed three
  limits: a queue of 16,526 against 16,384, a p99 of 3.13 s for other committees, and a 5 s window 70 s after the
  fault. Later runs use a root of 120, the share that shape `deep` has, with the same limits.
- **The first test from genesis** left 1,689 transfers unresolved: the client could not fetch 110,000 proofs of expiry
  before they were pruned. It now decides a mass expiry from one download. The second never started its load, because
  the stalled committee kept readiness false past the load time.
- **The credit backlog** reached 17,259 in the third, against a limit of 16,384. It jumped right after the backlog had
  drained, when clients could resend what had been refused. The bound is in time, so it admits 4 s of such a burst.
- **Slow links instead of slow processors. Not fixed.** With 40% of the machines at 1.5 Mbit/s and 1,200 transfers/s per
  committee, the root nearly stopped. A root quorum needs some of those machines, and pushed fragments filled their
  downlinks. They now ask relays to pause. At 3 Mbit/s and 2,200/s the network then ran for 40 s, until their snapshot
  downloads began, and collapsed again. Root block responses, fragments and state sync then shared the full
  link. Requests that time out are repeated to other peers, so these need one budget for the link. The comparison of
  assignment rules therefore uses machines that are short of CPU.
