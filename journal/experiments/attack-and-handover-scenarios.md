# Attack and handover scenarios on format 3

All figures are measured on one machine, one run each. The history checker and the audits passed in every run that finished, and no honest
validator was penalized. The scenario files are unchanged. A copy scales validators, attackers, accounts and rates, and keeps the faults and limits.

- **Small:** 7149f00, on 4 cores that also ran builds and tests, at a tenth of the rate or less; `colluders-*` at their own.
- **Large:** 32b0de5, on 32 cores. Two clusters ran at once, and three for the runs marked *. With three, the machine had no idle time, and waited a fifth of it for its disk.

| Scenario | Small: validators, result | Large: validators, result |
|---|---|---|
| `sleeper-strike` | 20, passed | 200 at 200/s with `mixed` and `wan`, **failed** |
| `sleeper-silence` | 20, passed | 200 at 200/s, **failed** * |
| `sleeper-committee` | 20, passed | Not run |
| `colluders-54`, `colluders-45-fork` | 40, passed | Unchanged, passed * |
| `colluders-45-forge` | 40, passed | Not run |
| `handover-weak-movers`, `-kill-movers`, `-kill-sources` | 24, passed | Unchanged, passed |
| `handover-partition` | 24, passed | Unchanged, **failed** * |
| `handover-bad-chunks` | 24, passed | Stopped during its audit, for lack of time |
| `handover-faults` | 24, passed | Not run |
| `handover-large-state` | Unchanged at 7a28d72, passed | |
| `combined-faults` | 30, **failed**; with 2.25 million accounts at 7a28d72, passed | 150 at 30% of the rates, passed |

| Failure | Details |
|---|---|
| `sleeper-strike` | It missed only `max_slow_time`: 12 of 27 windows had a p99 of 3.1-4.5 s, at least eight of them before the strike. All 40 offenders were penalized within 5.5 s. |
| `sleeper-silence` | It missed `max_window_p99`, `max_slow_time` and `min_reshuffles`. The worst window had 12.9 s, long before the strike, and the load spanned 16 reshuffles of 19. |
| `handover-partition` | 7,117 of 340,000 payments expired without any fault: the load ended before the partition was due. |
| Small `combined-faults` | One audit finished during a slot move, not two. With 30,000 accounts, a move probably has no partial import to audit. |

The last two large failures say little about their faults. Saturation is the probable cause of all three.

## Alone on the machine

At 86e3a8e, one cluster ran at a time on 32 cores, once each.

| Scenario | Size | Result |
|---|---|---|
| `kill-all`, `slow-hot-committee`, `handover-partition`, `colluders-45-forge` | Unchanged | Passed |
| `sleeper-strike`, `sleeper-committee` | 200 validators | Passed |

1,800 new simulator seeds passed at 5235dce: 500 from 7300001, and 1,300 from 7301001.

## Small copies at 84f0e26

Each ran once on 4 shared cores: `sleeper-*` with 20 validators, `handover-*` (without `handover-large-state`) with 24, `combined-faults` with 30 and `colluders-*` with 40.
Eleven of the 13 passed. The other two settled every payment, and their only violation was a fault that could not be applied. They were not repeated.

| Scenario | Failure |
|---|---|
| `handover-faults` | The selection of movers to throttle was empty. |
| `handover-partition` | The partition heals in the next epoch, which had not begun 38 s after it was due, when the load ended. Probably the reshuffle waited for a quorum of a next committee of 12 (K10); this was not confirmed. |
