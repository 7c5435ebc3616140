// Package assignment owns the seeded rules that give validators their roles: the cohort assignment, the
// root sample and the order of a committee. Each is a pure integer function of a seed and of
// scores that were frozen before the seed was known (S12).
//
// # The assignment
//
// At genesis, validator i is in cohort i mod CohortCount (4). For epoch e, cohort e mod CohortCount is assigned again,
// and everyone else stays. With M committees:
//
//  1. The seed picks cohort size mod M validators uniformly. They go to the committees with the fewest stayers.
//     Those counts follow from the history of cohort sizes alone, not from who stays or exits.
//  2. The others are sorted by capacity band (the bit length of the capacity), work share tier, trust tier, capacity
//     and ID, and cut into strata of M.
//  3. Each stratum gives one validator to each committee, by its own seeded permutation.
//  4. A committee without a peer address swaps a mover for one that has an address, from a committee with several.
//
// Apart from step 4, a validator's probability of joining a given committee is the same whatever its score.
//
// Step 2 reads the stratum score: the score with which epoch e - CohortCount opened, when the cohort last moved.
// Until epoch CohortCount opens, it follows the latest score, because genesis has no evidence. salvora assignment
// --epoch E --verify derives an assignment again from the root chain.
//
// The root committee is a uniform sample of the eligible validators. Those below the top tier of work share are
// excluded, lowest first, up to 10% of the registry and never so many that the root cannot be filled.
//
// # The bound
//
// A committee of 100 takes one uniform draw from each of 100 strata. The scores behind all those strata are frozen
// before the first of their four seeds is known, so the draws are independent, and their probabilities of yielding
// an attacker average to the attackers' share p. Above its mean plus one, such a sum has its largest tail when the
// probabilities are equal (Hoeffding's theorem on independent trials). Whatever scores the attackers show:
//
//	P(some committee has k or more attackers) <= M * P(Binomial(seats, p) >= k)
//
// For 34 or more in 40 committees of 100, at p = 20%, that is 2.95% of epochs. Attackers who behave perfectly reach
// it. The argument does not cover joins and exits, a partial stratum, or the first seven epochs, whose stratum
// scores are newer. Simulations found no gain from the first two, and 3.08% with the latest scores
// (journal/experiments/assignment-attacks.md). Step 4 adds at most its own probability, which is M * 2^-seats if half have an address.
package assignment
