# Sleeper strike

## First runs, which failed

Measured, one run each: shape `deep` on 20 virtual machines of 8 AMD EPYC cores, 12 s epochs, 250 ms rounds, no
throttling, `retail` at 1,000/s for 270 s. 200 validators behave until epoch 17, about 140-170 s into the load.

| | `sleeper-silence` | `sleeper-strike` (equivocation and forgery) |
|---|---|---|
| Settled | all 270,000 | all 270,000 |
| Audit and replay of balances | passed | passed |
| History checker | passed | did not run |
| Penalized: attackers / honest | 0 / 0 | 179 / 0 |
| Highest p99 of a 10 s window in the first 140 s | 3.6 s | 5.4 s |
| Highest afterwards (limit 6 s) | 6.8 s | 7.9 s |

Both runs fail their latency limits. After the silent strike, the next window was back at 2.1 s. After the other, p99
stayed above 3 s for 120 s.

Windows exceed 3 s before any attack, so these runs do not isolate its cost. The likely cause is the 12 s epoch, in which
250 validators each download 750,000 accounts: with 30 s epochs, such machines held 3,200/s at 1.9 s
([reshuffle-at-scale.md](reshuffle-at-scale.md)). A banned root leader also keeps its runs until the epoch ends. Neither
cause was profiled.

The checker had no input in the earlier run, because the first blocks were pruned while the runner waited for the last
machine. The runner now follows the shards during that wait.

## After the cost of an epoch fell

The scenarios kept their load, timing and limits, and gained `max_penalty_delay`. Measured, one run each, on 20 or 24 such
machines. Every payment settled, and the audit and the history checker passed.

| | `sleeper-silence` | `sleeper-strike` | `sleeper-committee` |
|---|---|---|---|
| Commit | 47301d9 | cefd820 | d536961 |
| Highest p99 of a 10 s window (limit 6 s) | 2.7 s | 4.4 s | 1.4 s |
| Windows above 3 s (limit 20 s) | none | 20 s | none |
| Penalized: attackers / honest | 0 / 0 | 173 / 0 | 28 / 0 |
| Longest time from a proof to its penalty (limit 12 s) | | 6.1 s | 0.5 s |

A second `sleeper-strike` (f97785b, 35 machines) had no window above 2.1 s. It penalized 196 attackers and no honest validator,
and each of the 190 offenders within 6.2 s.

Several changes came between the two sets of runs, so their gains are not separated here: [cheaper handovers](handover-cost.md),
[vectorized BLS](../decisions/bls-verification.md), and [a root that skips penalized leaders and ends their terms](../decisions/root-fixed-cost.md).

## Who left a proof

The product's detectors cannot say whom they missed. Each attacker therefore watches its own outbound messages, and records
when it first sends honest validators a forged block or the second of two conflicting statements. It counts even when no
single validator received both. The runner compares that time with the timestamp of the penalty.

The first version of the check read only the newest epoch's opening state. In the `sleeper-strike` run above, that left 3 of 176
offenders undecided, whose offense was less than 12 s older than that state. The runner now waits for those.
In `sleeper-committee`, 28 attackers were penalized although 15 had sent a proof to an honest validator. The likely reason is that
an attacker's own unmodified core also reports what its colluders send it.

One pair of runs is void: our driver stopped the validators before the load had ended.
