# Attacks on the assignment rule

## Problem

The risk table assumes that no choice of scores does better than a binomial distribution. `mimic`, `top-score`, `steer`
and `rejoin` all stay below it, but we designed the rule against those four. We looked for a strategy that exceeds the
bound, and measured how well the rule balances committees.

Unless marked, figures are simulated with `salvora-lab assignment`: 4,000 validators, 40 committees, 20% attackers,
seed 1. Errors are standard errors from batches of 100 epochs.

## An attack that worked

Scores cannot change a committee's mean attacker count, but they set its variance. With 8 attackers in every stratum of
40 (`interleave`), a deal is binomial. With five whole strata (`top-score`), every committee gets exactly 5.

The first rule sorted by the latest scores, so attackers could choose between the two after they had seen the three
cohorts that stay. If 29 of a committee's stayers are attackers, a binomial deal completes 34 with probability 58%, and
five whole strata do so with certainty. `adaptive` makes that choice. Real scores can change that quickly: capacity is a
median, so a validator with equally many fast and slow measurements selects it with one more.

| Scores that the deal reads | Strategy | Epochs with 34 or more, of 1,000,000 |
|---|---|---|
| Any | Binomial bound (calculated) | 2.95% |
| The latest | `adaptive` | **3.08% ± 0.02** |
| From the cohort's previous move | `adaptive` | 2.90% ± 0.02 |
| From the cohort's previous move | `interleave` | 2.95% ± 0.02 |

These runs preceded the change of sort order below, and used an earlier capacity formula.

The gain is small, and vanishes at the thresholds that matter. Calculated by dynamic programming, the best choice
between those two layouts in each of four deals multiplies the probability for one epoch by 1.07 at 34 attackers, 1.003
at 46 and 1.0001 at 55. We still changed the rule, because the bound was false and we had examined only two layouts. A
deal now reads scores that were frozen a full rotation earlier, before any seed that placed the stayers.

The cost is 6 bytes of state for each validator, and a change of score reaches the strata three epochs later. Leader
choice and root eligibility still read the latest scores. The first rotation is exempt, or a new network would deal
without scores for its first five epochs.

## Attacks that failed

**The partial stratum.** The seed picks its members, so scores do not help. But it goes to committees that are known in
advance, which thus hold one more seat of that cohort. `remainder` moves a tenth of the other cohorts' attackers into
it. Over 100,000 epochs:

| Shape | Strategy | Mean attackers in the target | Epochs over one third | Forgeable epochs |
|---|---|---|---|---|
| 40 x 25 | `mimic` | 5.00 | 87.58% | 1,159 |
| 40 x 25 | `interleave` | 4.99 | 88.94% | 1,443 |
| 40 x 25 | `remainder` | 5.07 | 88.59% | 1,370 |
| 40 x 101 | `interleave` | 20.17 | 3.53% | 0 |
| 40 x 101 | `remainder` | 20.23 | 3.32% | 0 |

The target's mean does rise. The other committees' means fall, and uneven cohorts lower the variance, so the network's
tail gains nothing over `interleave`, and we kept the rule. The binomial bounds are 3.60% at 40 x 101, and 1,476
forgeable epochs at 40 x 25:
committees of 25 are unsafe under any strategy that mimics honest scores.

**Rejoining.** Only the moving cohort changes members, and its seats are dealt again in any case, so a new identity gets
no additional draw. Newcomers also share a low trust tier, which groups them and lowers the variance: 2.00% of epochs
were over one third, against 2.48% for `mimic`. When joiners instead get a random committee at once and without a limit
(`strata-open-admission`), the target holds 48.8 attackers on average, and 92% of epochs are over one third.

## Sort order

We expected sorting by trust tier and then capacity to keep every committee's mean scores within 5% of the network's. It
did not. The few validators of each lower tier have all kinds of hardware, so their strata mix machines whose
capacities differ by a factor of 100. Ranges over three seeds of 3,000 epochs, with `mimic`, a tenth of the machines
unreliable, and the earlier capacity formula:

| Order | Largest trust deviation | Largest capacity deviation | Epochs with all committees within 5% |
|---|---|---|---|
| None (uniform random) | 3.6-5.0% | 49-54% | 0% |
| Tier, capacity | 1.5-1.8% | 17.5-18.5% | 0-0.1% |
| Tier, capacity in alternating directions | 1.5-1.7% | 16.3-18.1% | 0-0.1% |
| Top tier or not, capacity | 1.8-2.0% | 13.3-13.8% | 0.1-0.5% |
| Upper five tiers or not, capacity | 3.6-4.1% | 10.1-12.0% | 19-77% |
| Capacity only | 3.5-4.1% | 7.8-8.3% | 23-87% |
| Capacity band, tier, capacity (chosen) | 2.8-2.9% | 7.6-9.9% | 23-88% |

No order met 5% in every epoch, and with no unreliable machines all of them gave about 8%. A cohort's rack servers are
rarely a multiple of 40, so some committees get one more. The seed matters because it sets those remainders. Giving the
extra servers to the committees that lack them would remove the deviation, but that is the greedy rule, and attackers
can appear to be rack servers. We kept the deviation. With the current capacity formula and 100,000 epochs, its maximum
is 11.9%, against 68.1% for uniform random. [capacity-balance.md](capacity-balance.md) separates the causes.

## Limits of the model

It builds each validator's `reputation.Evidence` directly, once a rotation. Scoring a whole `reputation.Window` takes
7 ms (measured), which would make a run of 100,000 epochs take 12 minutes instead of 30 s. Honest machines keep their
hardware and mean reliability, so the model does not show what older scores cost when machines change.
