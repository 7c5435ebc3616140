# Why mean capacity exceeds 5%

## Problem

Each committee's mean capacity should stay within 5% of the network's. The worst of 100,000 epochs deviates by 11.9%.
We suspected trust tiers that split strata, blanks, stale scores and the boundaries between hardware classes.

All figures are simulated with `salvora-lab assignment --epochs 100000`: 4,000 validators, 40 committees, `mimic`, seed 1.
Rows marked * used a temporary change to the model.

## Cause

| Change | Deviation: p50 | p99 | Largest |
|---|---|---|---|
| None | 1.0% | 4.9% | 11.9% |
| One trust tier (`--unreliable 0`) | 1.0% | 4.9% | 11.3% |
| 21 measuring leaders instead of 5, closer to a real window* | 0.7% | 4.4% | 10.4% |
| No measurement noise, so no stale score* | 0.5% | 3.8% | 9.5% |
| No noise and one trust tier* | 0.5% | 3.8% | 9.6% |
| Equal hardware in each cohort: 200 rack servers* | 0.6% | 2.1% | 4.2% |
| The same without noise* | 0.2% | 0.3% | 0.3% |
| Equal hardware in each cohort: 205 rack servers* | 1.5% | 5.6% | 12.2% |

A cohort of 1,000 has no blanks, and trust tiers hardly matter. Noise adds about 2 points. The rest is one class
boundary: the cohorts have 201, 192, 202 and 205 rack servers, which 40 committees cannot share equally. A rack server is
3.47% of a committee's total capacity, a desktop 0.63%, a home machine 0.16% and a weak one 0.02%.

## Bound

Take any rule with these properties:

1. Cohorts are fixed, and one moves in each epoch (S13).
2. Whatever came before, a mover has probability 1/40 for each committee (S12).
3. A deal gives each committee its share of each hardware class to within one machine.

If a cohort has `40q + r` rack servers, a committee gets `q` or `q + 1` by 3. By 2, it gets `q + 1` with probability
`r/40`, independently of the earlier deals. It thus gets the extra server from all four cohorts with probability
1/40 * 32/40 * 2/40 * 5/40 = 1.25e-4, or about 500 times in a run. It then has 23 rack servers against a mean of 20.
By 3 it lacks fewer than 4 machines of each other class, so its mean capacity is at least
3 * 3.47 - 4 * 0.63 - 3 * 0.16 = **7.4%** too high, even with exact scores.

## Options

Each gives up one of the properties.

| Gives up | Rule | Result |
|---|---|---|
| 2 | `greedy` | Largest deviation 2.4%, but `steer` captures a committee. Quorum capacity deviates by 72%, against 6% for `strata`. |
| 2 | `strata-compensated`: only the widest stratum is dealt greedily | Largest deviation 5.4%, p99 2.4%. `outlier` raises the target's mean from 20.0 to 23.1 attackers. Four certain seats make that committee's forgery 55 times as likely (calculated). |
| 3 | A committee with an extra rack server gets home machines in place of desktops | Not built. One server takes six such exchanges, so three leave 58 slow machines of 100, and no quorum without them. The mean would pass while throughput falls. |
| 1 | Exchange validators between cohorts until each class fills whole strata | Not built. It would converge to the 4.2% above, but only because 800 rack servers happen to be a multiple of 40. A score would then decide who stays in a committee, which is the repair swap that S12 forbids. Quorum capacity does not improve: 5.9% against 6.2%. |

We kept the rule, so the target is missed in the worst epochs. In three draws of the hardware, 92% to 99% of the
committees were within 5%, and quorum capacity, which sets a committee's throughput, stayed within 6.2%.
