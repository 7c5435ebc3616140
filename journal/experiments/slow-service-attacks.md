# Attackers that serve slowly

`cheating-fifth` gives each attacker one fault as a shard leader, and most of those faults end its term at once. A model of the
leader rules predicted more harm from attackers that stay inside the limits. A model that did not write those rules wrote such
attackers. All figures are from the rules of 7f7894a, on a shared machine with AVX-512, one run each.

## Design

The older behaviors compute their delays from the protocol's timeouts, and so break when a timeout changes. The timed behaviors
(`adversary/timed.go`) take a duration in their name, and act on kinds of message. A behavior's name already reaches both
simulators, the scenario file and the validator's flags, so the durations needed no new plumbing.

`simulate-scale --search` is a coordinate search. It multiplies one duration by 1.6, or else by 0.6, and keeps the change if the
worst committee's p99 rises. It finds a local maximum for one seed.

## Each behavior alone (simulated)

50 validators, 2 committees, 100 transfers/s for 60 s, 30 s epochs, seed 1. No transfer expired.

| Behavior | Worst p99, s | Behavior | Worst p99, s |
|---|---|---|---|
| `fake-capacity`, as the control | 0.90 | `delay-root-blocks=250ms` | 1.12 |
| `delay-forwards=350ms` | 1.25 | `delay-root-certificates=250ms` | 0.97 |
| `delay-blocks=350ms` | 1.25 | `delay-root-headers=400ms` | 1.26 |
| `delay-certificates=800ms` | 1.66 | `stop-root-blocks=2s` | 1.21 |
| `delay-credits=800ms` | 1.49 | `stop-blocks=2s` | 2.36 |
| `delay-staging=700ms` | 1.64 | `censor-members=20s` | 2.38 |
| `delay-votes=1s` | 0.99 | `hide-certificates=2s` | 2.54 |
| `delay-relays=1s` | 0.90 | `silent-at-start=20s`, at genesis | 0.98 |

## The search (simulated)

    salvora-lab simulate-scale --validators 50 --committees 2 --rate 100 --epoch 30s --warm-up 10s --duration 40s \
        --drain-timeout 35s --attackers 0.2 --search 1 --behaviors START

Each search was stopped after 14 or 15 runs, before the end of its first pass. All three also delayed the root, votes and relays.

| Starting point | Worst p99 at the start, s | At the end |
|---|---|---|
| Delay every step, and never stop | 2.71 | 3.80 |
| Delay every step, censor members, then stop proposing | 3.32 | 4.63 |
| Delay certificates and credits, censor members, then hide certificates | 2.36 | **4.77** |

The last is `slow-service-fifth`. A hand-made combination of it with the longer root delays of the first gave 4.45 s with seed 1
and 7.16 s with seed 2, so the choice between those two is within the noise.

| Behaviors | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `fake-capacity` | 0.90 | 0.92 | 0.96 |
| Those of `cheating-fifth` | 4.53 | 1.84 | 3.41 |
| Those of `slow-service-fifth` | 4.77 | 6.87 | 5.38 |

## Real processes (measured on 4 cores)

| Scenario | Result |
|---|---|
| `slow-service-fifth-small` | **Fails.** p50 0.91 s, worst p99 5.94 s, no expiry. The attackers led 7 of 25 terms, failed none and kept their full work share. |
| `kill-tenth-wide-small` | Passes: worst p99 1.38 s, worst window 1.71 s. |
| `kill-all-wide-small` | Passes: payments resumed 5.6 s after the restart. |

## Not done

- No full-size file was run, and no search used 100 seats, `mixed` hardware or packet loss.
- The attackers do not adapt to what they observe, and do not coordinate across shards.
- `silent-at-start` was not run at a restart, and no scenario uses it.
- `attackers_lose_work` compares sums over few terms, so a small run can pass or fail by the draw.
- Not written: a leader that keeps its blocks from its successors, and timeout votes that are saved for a chosen moment.
