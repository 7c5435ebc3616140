# Detecting and repairing a slow committee

## Problem

Scores are medians over 8 epochs, so they show a slowdown after about 4. By then ordinary rotation has already repaired
it. Every validator also needs to name the worst committee, but only a leader knows its queue.

Unless noted, figures are measured, one run each: 3 committees of 100 on five AMD EPYC virtual machines of 8 cores, with the
client on a sixth and no added delay. [format-1-results.md](../experiments/format-1-results.md#slow-committees-and-overload) has the final runs.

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
- **Slow links instead of slow processors** ([fixed later](#slow-links)). With 40% of the machines at 1.5 Mbit/s and 1,200 transfers/s per
  committee, the root nearly stopped. A root quorum needs some of those machines, and pushed fragments filled their
  downlinks. They now ask relays to pause. At 3 Mbit/s and 2,200/s the network then ran for 40 s, until their snapshot
  downloads began, and collapsed again. Root block responses, fragments and state sync then shared the full
  link. Requests that time out are repeated to other peers, so these need one budget for the link. The comparison of
  assignment rules therefore uses machines that are short of CPU.

## After the latency fixes

The files are unchanged, and d91c4a2 has the [latency fixes](../experiments/tail-latency.md). No run violated P1-P5.

| Weak members | Build | Status names it | Others' p99 | Repair, reshuffles | Peak queue | Peak credit backlog | Expired |
|---|---|---|---|---|---|---|---|
| Mid-run | Earlier | 3.6 s | 1.3 s | 35 s, 3 | 1,024 | 6,147 | 8,660 |
| Mid-run | d91c4a2 | 3.6 s | 1.1 s | 35 s, 3 | 2,649 | 3,937 | 11,512 |
| From genesis | Earlier | 0.5 s | 1.1 s | 60 s, 3 | 1,705 | **17,259** | 39,175 |
| From genesis | d91c4a2, one 32-core machine | 3.3 s | **4.5 s** | 75 s, 3 | 876 | 2,274 | 22,573 |
| From genesis | d91c4a2 | 3.6 s | 1.2 s | 70 s, 3 | 1,469 | **18,291** | 54,345 |

The single machine was saturated during its slow windows: 1 to 4% idle, with 24 to 29% steal time. So we repeated that run
once on the usual machines. There the backlog again jumped right after it had drained, from 2,518 to 17,866 in 4 s. It stopped
at 18,291 when the refusals began.

## Independent check of the scenarios

By a model that wrote neither the code nor the scenarios, from their history and the code at d91c4a2.

### A root of 120 is not as strict as a root of 300

The limits, rates and 70 weak members are unchanged, and the expected weak share of the root is 23% in both. The
scenarios still test a slow committee of 100, and 40% is the root's share in `deep`. But the change (9e65448) followed a
failed run, and it makes the test easier in three ways:

- All 70 weak members spent part of their 0.03 cores on root votes. Now about 28 do, so the slow committee has more capacity.
- A root quorum needs about 80 votes instead of 200, which favors the p99 of the other committees, one of the missed limits.
- The default root for 300 validators is 300, so the scenarios no longer test the default.

Busy hosts called for more hosts, not another root. Commit 0ba8054 also shortened the loads from 150 to 120 s and from 180 to
130 s. That leaves less time for the repair, which is stricter, and less time to see a relapse, which is not.
**The three misses with a root of 300 therefore stand**, until the file of 2b8275c passes on enough machines. It was not rerun.
Both files have their original root and duration again.

### The protocol does not promise a credit backlog of 16,384

That number is only in the two scenario files. The genesis parameter of the same name is 131,072. `IsAcceptingCredits`
promises that no block debits a payment to a shard which, in that block's root state, is stalled, has a credit 4 s old,
or has more credits than the parameter. The age starts at a mark, and the next mark is set only when the cursors reach the
last, so a credit can wait almost 8 s before the refusal. Sources send at their own capacity in that time, not at the offered
rate, because clients resend.

The run with 17,259 followed that rule: the backlog grew by up to 4,300 a second, and stopped growing within about 1 s of the
age reaching 4 s. So the limit is wrong as a test of the protocol, and a pass depends on timing.

The count that follows from the rule is `max_credit_backlog + (shards - 1) * 2 * MaxPipelineDepth * MaxBlockPayments`: one
pipeline from each source can cross the threshold, and another can be built before the source sees that. For three shards it
is 524,288 (calculated, for honest leaders). That exceeds the scenario's 390,000 transfers, so it would assert nothing. A
replacement that is as strict must assert the time: once the credit age is 4 s and the sources' non-final blocks are final,
the backlog must not grow until it has drained. `max_queued_payments` of 16,384 is likewise only a target, since a burst may
fill the pool of 65,536. Both limits are unchanged, so the runs that exceeded them count as misses.

## A window for credits

The runs from here on used 5 to 14 cores of one Zen 5 machine, whose other cores and disk were busy.

On/off backpressure admits 4 to 8 s of resends when it turns off. Options:

| Option | Result |
|---|---|
| A lower `max_credit_backlog` | Not built. One count cannot suit 600/s and 6,000/s, and the sources' non-final blocks still exceed it. |
| A threshold that follows the applied rate | Not built. It has the same overshoot, and refuses a step from idle. |
| **A window for each stream, only after congestion** | Chosen. It counts non-final blocks, so voters enforce it to within one batch. |

The leader also charges the window at admission. Otherwise the resends would enter its pool, and take the room of other
payments in blocks that cannot hold them.

| Weak members | Seats | Cores | Peak credit backlog | Other limits |
|---|---|---|---|---|
| Mid-run | 20 | 5 | 2,954 | Met. Status after 3.5 s, others' p99 of 2.5 s, repair after 60 s. |
| From genesis | 20 | 9 | 3,140 | Met. Status after 0.5 s, others' p99 of 1.4 s, repair after 35 s of load. An earlier run, with 30 to 40% steal time, did not recover. |
| From genesis | 40 | 8 | 3,338 | **Missed.** The cores were saturated, and other processes stalled the disk for a minute. |
| Mid-run, the file as written | 100 | 14 | 4,466 | **Missed.** The cores were saturated before the fault, at 48 ms/s for each validator. Status after 3.4 s. |

The window does not bound the first congestion, which admits up to 8 s of the offered rate.

The last run also could not check its history. The checker abandoned each download of blocks after 4 s, before the client
would have avoided a weak member, and the range only grew. It now starts another download every 4 s and keeps the older ones.

With 20 seats, one "short" epoch lasted 47 s: it waited for 4 weak leavers of the slow committee, who were over a tenth of
their next one. With 100 seats that needs 11 of about 18 in one committee (calculated: under 1% for each committee and
epoch). Not waiting for such leavers would also stop the wait when most committees are overloaded, so the rule is unchanged.

## Slow links

State sync assumed 512 kB/s, and repeated overdue requests to other peers. Below about 3 Mbit/s it thus asked for bytes
faster than they arrived.

| Option | Result |
|---|---|
| Throttle sync while root blocks are late | Not built. By then megabytes are queued, and a silent root leader would throttle everyone. |
| Take the rate from the validator's own capacity score | Not built. The score ignores the downlink, and follows a slowdown after about 4 epochs. |
| A window from the expected sizes and the response times | One small response opened it fully: a queue of 9.9 s. Peers that all answer 4 s late shrank it until the honest one was found too late. |
| **A window from the received bytes and the delay above the shortest response time** | Chosen |

On a simulated downlink of 150 kB/s, the longest queue fell from 22.1 to 1.3 s, and the sync from 51 to 32 s. On unlimited links
the slow start costs time: `BenchmarkHandover` went from 3.1 to 3.8 s, and from 97 to 118 s with 99 silent peers (simulated medians).

Two committees of 20 at 2,400/s, with 16 machines at 1.2 Mbit/s down and an unlimited uplink:

| Build | Root blocks per second | Longest root stall | p99 | Worst 5 s window after the first 10 s |
|---|---|---|---|---|
| Before | 1.8 | 9.6 s | 21.9 s | 23.0 s |
| With the window | 4.0 | 1.1 s | **4.8 s** | 1.4 s |

In the first 10 s a slow machine was leader, because probes do not measure the downlink. `slow-links.toml` was written after
that run and limits both directions, so it does not cover this case. **The file has not passed:**

| Steal time | p99 | Expired | Observations |
|---|---|---|---|
| 30 to 40% | 43.6 s | 8,447 | The root fell to about 1 block a second, and two other clusters on the machine collapsed too. |
| 15 to 22% | 8.4 s | 0 | One committee began with 10 slow members of 20, so it had no fast quorum. |
| 3% | 42.8 s | 22,484 | The same for 23 s. Later the root stalled twice, once for 6.6 s. We did not find the cause. |

Committees of 20 leave a margin of one fast member, and the probes did not rank these machines in time. Slow uplinks that serve
state or lead the root are the first suspect for the remaining stalls (not tested).

## What the comparison of assignment rules can show

A committee of 100 loses its fast quorum with 46 slow members. With 120 slow machines of 300, a uniform deal does that to some
committee in 26% of epochs, and at least once in 92% of runs of 13 epochs (simulated, 4,000 runs). So one control run in 12
shows no difference, and `health.epochs` now tells which kind a run was.

The pair also assumes that 0.07 cores cannot follow 2,700 transfers/s. The earlier reports could not show that. In one run with
3 committees of 25 and strata, all 30 slow machines were behind at the end of each epoch of the full load, and none before it.
No committee had over 12, one fewer than would break its quorum of 13. The p99 was 1.6 s or less in 20 of 22 windows, and **3.5 s**
overall: the other two coincided with key generation and with another process saturating the disk.

## With the original root, on separate machines

Measured once each at da3086a, with the files as written. [format-1-results.md](../experiments/format-1-results.md#slow-committees-and-overload) has the figures.
Both `slow-hot-committee` files passed with a root of 300, and the credit backlog stayed under 2,600.

The genesis variant first tested nothing. Its committee was stalled even without load, so the runner waited for readiness until
rotation had repaired it. The runner now ignores that one committee's problems before the load.

Under strata, no committee ever had more than 41 slow members. The uniform deal had 47, 51, 48 and 47 in four successive epochs,
and p99 reached 38 s in that time. Neither run had the spikes that key generation used to cause.
