# Trust from votes and proofs

## Problem

Trust fell for two kinds of silence: a quorum's vote that a leader had withheld work, and an epoch without a vote or a heartbeat. Honest validators met both, through
[slow forwards](../bugs/bug-members-12-distant-leader-loses-trust.md) and [long suspensions](../bugs/bug-k21-slow-validator-loses-trust.md). Each fix added a condition, and each left a case,
because peers see the same messages from a late machine as from a faulty one.

## Options

| Option | Result |
|---|---|
| More conditions for the withholding vote, and more exemptions for missed samples | Two rounds of each had left an expected failure. |
| Trust counts the correct votes in the window | Rejected on paper. It still falls when a suspended validator's votes leave the window. |
| Timeouts cost nothing but the term | Rejected on paper. A censor would earn a full reward. |
| **Trust rises with epochs that hold a vote, and only a proof lowers it. Timeouts lower the work share.** | Chosen. The withholding vote, the exempt samples and the tracking of each forward's root height are deleted. |

Every forced end counts as a failed term, a resignation too, or a censor would resign just before the votes arrive. Votes that a leader is slow cost nothing, because
[two colluders](../bugs/bug-k27-colluders-exclude-a-leader.md) can cause them. A fault needs 46% of the seats, which a fifth lacks. A leader that proposes nothing, which used to cost it no score, now loses work share.

## The assignment

Trust no longer shows who is absent, so the deal sorts by capacity band, work share tier, trust tier and capacity. Simulated with `salvora-lab assignment`: 40 x 100, 20% attackers,
20,000 epochs, seed 1. The binomial bound is 2.95%, the standard error at most 0.15%, and no epoch was forgeable or stallable.

| Strategy | Epochs over a third, before | After | Largest deviation of trust | Of work share |
|---|---|---|---|---|
| `mimic` | 2.35% | 2.35% | 0 | 3.5% |
| `top-score`, `steer` | 0 | 0 | 0 | 3.4% |
| `interleave` | 2.67% | 2.67% | 0 | 3.7% |
| `adaptive` | 2.61% | 2.61% | 0 | 3.7% |
| `outlier` | 2.93% | 2.93% | 2.9% | 4.5% |
| `remainder` | 2.93% | 2.93% | 0 | 3.6% |
| `rejoin` | 1.75% | 1.90% | 4.8% | 4.8% |

The model's old trust had no exemptions, so it equals the new work share, and only `rejoin` has different strata.
Its difference is noise: 150,000 epochs of seed 2 gave 1.93% before and 1.88% after, each with an error of 0.04%.

## Results

`TestS15DelaysPausesAndALyingFifthCostNoTrustOrBond` pauses validators for 5 epochs and delays random links by up to 3 s, while a fifth votes falsely. Work shares fall, and no trust does.
Every simulator run now checks in each root block that no honest validator's trust has fallen.

Measured on 4 cores, one run each. Every honest validator kept full trust.

| Scenario | Work share |
|---|---|
| `unfair-score` | 10,000 for the honest validators |
| `capacity-ranking`, `capacity-lying-leaders` | 0 to 4,461 for the six `weak` machines, and 10,000 for the others. The second missed its capacity correlation of 0.8 with 0.76, and format 3 with 0.78. |
| `cheating-fifth`, reduced to 20 validators and 100 transfers/s | Attackers failed 3 of 4 terms and fell to 9,310; the honest ones failed none of 18. An earlier run that shared its cores with tests also had 3 and none, and missed the p99 of 5 s with 5.9 s. |

**Wrong guess.** We expected a joiner that votes on every sample to have full trust after 8 epochs. A vote counts when its sample closes, so with epochs of 1.5 s it took up to 10.

## Costs

- An honest leader that restarts, or that 46% of its members find late, loses 4 votes of work share: about 6% of its rewards for 8 epochs (computed for 64 samples). It used to lose nothing in most such cases.
- A stopped validator keeps its trust. Monitors must read the work share.
- A validator that delivers no heartbeat for 8 epochs is still released, with its bond and its trust. Peers cannot tell it from a stopped one.
