# The worst committee's p99

Figures are the worst committee's p99 in seconds, by seed. Simulated ones are from `simulate-scale --validators 100 --committees 4 --hardware mixed`,
with 250 ms rounds unless stated. Attacks ran for 90 s at 1,200/s. A change of the root state redraws the leaders, so only neighboring columns share their draws.

## Problem

On 1,000 processes it was 10.9 s without a fault, against a goal of 1.8 s (measured). The logs named only failed terms, so each leader now logs a summary of its term.

| Seen in the summaries (measured) | Cause | Change |
|---|---|---|
| Payments to one shard took 9-11 s, while its leader built and staged normally | The credit backlog was timed by the cursors, which trail the settled positions by a root pass of 2.5 s. One pause reached the limit of 4 s. All leaders then refused those payments until the backlog was 0. | It counts unsettled credits. |
| Leaders on contended hosts lagged by 1-2 s, and kept their terms for 8 s | A pipeline with 9 of 12 blocks counted as a root stall, and 10 is normal there. That switched the limit for transfers off. | Only a gap of two rounds is a stall. |
| 6-11 of the 12 timeout votes that such a leader needed | Only about 14 candidates have forwards. A witness gets a transfer that is about to be served, so it never sees a constant lag. | A root height has the limit of a transfer, 625 ms, and every member judges that. |
| A successor built its first blocks again after 1.3 s | The former leader or a backup had submitted a late certificate. | After a takeover, only the successor submits headers that nothing extends. |
| The hot committee under a `desktop` leader | Its 0.5 cores were used up. | None. L2 keeps half of the seats as candidates, and a fifth of the machines are faster. |

The second and fourth causes were read from the code and the logs, and then reproduced in tests. No `home` machine led under load.

## Each change alone (simulated)

| Change | Case | Without | With |
|---|---|---|---|
| Unsettled credits as the backlog | `--round-trip 430ms`, a paused and a killed leader | 10.2, and 24,346 refusals | 7.5, and none |
| Gaps as stalls, and no late submissions | Two leaders whose messages lag by up to 750 ms each way, 6,000/s | 5.28, 4.42 | 4.05, 3.89 |
| The limit for root heights | The same | 4.05, 3.89 | 3.71, 3.30 |
| A vote as soon as the leader's connection closes | Two leaders and 10% killed, 500 ms rounds | 2.52, 2.70, 2.56, 2.53 | 1.71, 1.75, 1.72, 1.58 |
| Votes reach the backups only on demand | Messages per validator and second, outside the root | 49.6 | 23.8 |
| The same | The root leader, a shard leader and 10% killed | 1.87, 1.77, 1.81, 1.79 | 1.89, 1.77, 1.82, 1.85 |
| A member keeps the helpers that got a late transfer served | `slow-service-fifth` | 4.46, 2.69, 2.59, 3.40 | 3.51, 2.73, 2.72, 3.33 |
| Late pushes end a term (K28) | The same | 3.51, 2.73, 2.72, 3.33 | 3.02, 3.01, 3.22, 3.06 |

The first rule for late pushes required 500 ms of lateness at most destinations at once. It missed leaders whose backups took over sooner, and voted out honest successors, whose
destinations still held dropped credits. The rule now remembers each destination for 1.5 s, and starts at the term's first final block. It had 2.99, 2.38 and 4.41 on other draws, with
25 of 44 attackers' terms failed and no honest one. Its test passes 9 of 9 seeds with round trips of 140 or 180 ms, but 4 of 9 with 100 ms, where a pull often ends before the root can show the delay.
At 6,000/s, the first rule had 9.96, 3.11 and 4.67 under `slow-service-fifth`.

Under `--internet` at 6,000/s it was 1.25-1.30 in four seeds before the limit for root heights. With that limit, a third of the machines stalling and 1.5 times the CPU cost,
it was 1.83 and 1.87, and no term ended. So the limits do not misfire under loss, and rotation by clock was not built.

## The regression under attack was the draw

| Commit | `cheating-fifth`, six seeds | Seconds with a p99 above 3 s |
|---|---|---|
| 5c13a34d, which had measured 2.5-3.6 | 3.73, 3.78, 3.37, 3.76, 9.93, 3.06 | 11.1% |
| 3fb24e1b, which had measured 5.7-6.4 | 4.47, 2.99, 3.76, 2.67, 3.28, 3.26 | 8.7% |
| Without the pace of a slow root | 2.54, 2.89, 5.42, 4.89, 3.35, 5.19 | 8.9% |
| [A pace by the pipeline's depth](worst-committee-depth-pacing.patch) in its place | 2.58, 2.93, 5.04, 5.06, 3.16, 6.43 | 9.6% |
| 512c68e5, four seeds | 5.50, 5.47, 2.58, 4.27 | 9.7% |

The p99 of 90 s is nearly the longest outage, which is the longest streak of faulty leaders. In the last row, 22 of the 35 slow seconds overlap a gap at the root, where each
faulty leader costs about 1 s. A faulty shard leader lasts 1.0 s if it proposes nothing, 1.6 s if it drops forwards or credits, and 2-2.5 s if half of the members get a block without a certificate.

Neither pace paid, so both are gone. The cost: with `--round-trip 500ms` at 6,000/s, which needs longer rounds, the p99 rose from 15.5 to 21.2 s, before the controller's target followed the latency.

## Committees of 100

`slow-service-fifth` at 3 x 100 and 4,500/s had 20.5 and 2.9 s. In the first seed the root stopped for 4-7 s three times. Its deadline advanced by half a timeout in each view, so with a timeout
above two rounds, a timely leader earned up to six timeouts for its last view. That credit is now half a timeout at most.

After each stop, the quorum needed `home` machines, because the attackers delayed their votes. Honest successors started at the rate that the attackers' false capacities suggested, and were voted
out while their first large blocks were in transit. A successor now starts at the proven rate, and arriving fragments postpone a vote.

With all three, that seed had 8.45 s, and a third seed 4.84 (70 s). **Both miss the goal of 3.5 s.** In the first, all three leaders of one shard's first epoch were attackers, so 52 of 74 `home`
machines were candidates in the second. Keeping the two highest measurements when few leaders are fast changed nothing in eight seeds, and was dropped. `cheating-fifth` had 7.3 and 3.7 s before these changes.

## Faults at full size (simulated at e96a3871, 40 x 25, 60,000/s, seed 1)

| Fault, with the root leader and a shard leader | Load | p50 | Worst 10 s window | Worst committee |
|---|---|---|---|---|
| 10% killed | 14 s; 18 s | 1.27; 1.26 | 1.86; 1.91 | 3.33; 3.43 |
| 8% cut off | 14 s | 1.26 | 2.31 | 3.40 |

The windows meet their limit of 3 s, and **the worst committee misses 2.7 s**. The worst second is the 14th in all three runs, 9 s after the fault, and the run with a log has no takeover near it.
A slot move from the hot shard is the suspect, but was not isolated.

## On 1,000 processes (measured, one run each, 60,000/s)

| Commit | Hosts | p50 | Worst p99 | Takeovers | Note |
|---|---|---|---|---|---|
| 850d7266 | Zen 3 | 2.88 | 9.8 | 12 | Refusals for single payee shards |
| d0c91f20 | Zen 5 | 1.57 | 6.1 | 8 | Lagging leaders kept their terms for 8 s. |
| c2a278e4 | Zen 3 | 2.15 | 6.4 | 12 | The stricter limits caused no cascade. |

The root and the validators' cost changed too. In the last run, a successor waited only for blocks with the votes of a quarter, and one lost 1.5 s to a block that was in transit at the takeover.
So any vote now makes it wait 250 ms.

## A fifth that stays inside the limits

With `delay-forwards=500ms`, `delay-certificates=350ms`, `delay-credits=400ms`, `delay-staging=400ms`, late votes and relays, and root delays of 100-250 ms, the p50 was 0.95-1.34 s and the
p99 3.53, 3.85, 3.02 and 3.11 (simulated, 60 s, before the limit for root heights). The attackers completed 37 of their 46 terms.

## Rejected without a build

- **Ending a term for withheld certificates** (the rest of K28). A root leader can omit a minority of the shards for about a second without a penalty. Members see the same, so it could fail honest terms at will.
- **Replacing the backups' pushes by the vote for late pushes.** Two shards cannot tell which end is at fault, and a leader could delay half of its streams for a whole term.
- **A proven leader as the first successor.** Colluders know the order, so their streaks are as likely as before.
- **The latest certificate in each heartbeat,** instead of `OmittedHeader`. The backups need every certificate to submit a chain.

## What remains

- A takeover's peak is the normal latency, the leader's lag and about a second: 3.3-3.7 s on slow hosts (simulated).
- A takeover in the last 1.3 s of an epoch loses its first blocks, because the root withdraws its term. That added 0.9 s once on 1,000 processes.
- The first epoch has about three leaders in each shard. If too few of them are fast and honest, `home` machines lead in the second.
- On slow hosts the hot committee is the worst, at 4-7 s under `desktop` leaders, and its limits are those of a saturated one. Leaders from its fastest third would help, but attackers could then be 60% of them. Not built.
- Two lying leaders can still make their committee `slow`, which shortens epochs. It no longer makes payments `busy` (K27).

## Small scenarios (measured on 4 cores without AVX-512)

The first run of each row but the second is from 4e6dbd7e, and the others have all changes of this page.

| Scenario | Result |
|---|---|
| `cut-off-wide-small` | Passes: 1.35, 1.70, 1.45 |
| `kill-tenth-wide-small` | Passes: 1.00 |
| The same, with 0.5% of the packets dropped | Passes: 1.34, 1.10. It used BBR and emulated delays, because the kernel had no `netem` and refused CUBIC. |
| `slow-service-fifth-small` | 3.03, **3.65**, 1.94. **The first two fail** on terms: attackers led 6 and 8, and as many honest validators 5.8 and 4.8. In 75 s a validator has about one turn, so its record cannot act. |
| `live-upgrade-defectors` | 3.16. The root has no quorum until two validators have restarted, and their head poll takes 2 s. |
