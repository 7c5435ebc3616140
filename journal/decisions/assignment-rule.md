# The assignment rule

## Problem

A quarter of the validators change committee in each epoch. A committee with too many slow machines sets the
network's worst latency, so the rule should use measured capacity. But an attacker with fast hardware can show any
capacity by delaying its votes. Whatever the rule reads, the attacker can write.

## Options

Simulated with a standalone Python model: 4,000 validators, 40 committees, 20% attackers, 3,000 epochs. 40% of the
machines are slow. `mimic` attackers have honest-looking capacities and `top-score` attackers have the highest.
`steer` attackers look slow while they stay in a target committee, and fast otherwise.

| Rule | Attacker | Epochs with 34 or more attackers in a committee | Most attackers | Most slow machines |
|---|---|---|---|---|
| Uniform random | mimic | 2.77% | 40 | 62 |
| Uniform random | top-score | 2.40% | 38 | 53 |
| Uniform random | steer | 2.50% | 38 | 64 |
| Greedy: strongest mover to the weakest committee | mimic | 2.23% | 40 | 42 |
| Greedy | top-score | 0% | 21 | 35 |
| Greedy | steer | 99.97% | **100** | 75 |
| Strata | mimic | 2.93% | 37 | 42 |
| Strata | top-score | 0% | 22 | 35 |
| Strata | steer | 0% | 28 | 51 |

Uniform random is safe and unbalanced. Greedy is balanced until it is attacked, and then loses a whole committee.
We chose strata: a score selects a validator's stratum, and the seed alone selects its committee. No rule did much
better than the binomial bound (2.9%) against `mimic`, which is why committees certify blocks and do not finalize them.

Simulated on `assignment.AssignCohort` itself:

- 100,000 epochs of `mimic`, with capacities redrawn at each deal: 2.42% of epochs had 34 or more, and the most was 41. The run took 11 s.
- 2,000 epochs of steering (`TestS12SteeringGainsNoSeatsInTheTarget`): the target held 19.99 attackers on average.

## The partial stratum

A cohort is rarely a multiple of the committee count. At 40 x 25, each cohort of 250 leaves 10 validators over.

| Option | Result |
|---|---|
| Pad the last stratum with blanks and permute it | Sizes ranged from 24 to 28 at 40 x 25. With 8 validators in 4 committees, 24% of deals left a committee empty (simulated, 10,000 deals each). |
| Send the last stratum to fixed committees | Sizes are equal, but the extreme scores select those committees. With a remainder of one, a validator chooses its seat. Rejected without a run. |
| Let the seed pick the remainder, and send it to fixed committees | Sizes differ by at most one. Scores do not change any probability (`TestS12ScoreDoesNotChangeShardProbability`). Chosen. |

The cost is that a committee gets up to one unstratified member from each cohort. In a network with fewer validators
in a cohort than committees, a cohort moves only within its own range of committees.

Attacks on this rule, and the two changes that they led to, are in [assignment-attacks.md](../experiments/assignment-attacks.md).

## Leader weights

The fastest 20% may lead at most 40% of the terms. Limiting the ratio of the largest weight to the smallest to 8:3
meets that, but the weakest machine then leads 3/8 as often as the strongest. We instead cap weights at twice their
mean and leave small weights small.

## Randomness

The generator is ChaCha8Rand, which has a specification. `rand.Shuffle` and `rand.IntN` have none, so the reduction to
indices is our own code, and fixed vectors pin it (`TestAssignmentDivergesFixedVectors`).
