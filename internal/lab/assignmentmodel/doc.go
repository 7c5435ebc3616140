// Package assignmentmodel owns the statistical model of committee assignment under attack. It runs the
// product's score formulas, assignment and admission rule on generated evidence, without consensus, so that
// an epoch of 4,000 validators takes under a millisecond.
//
// The model generates each window of evidence from the hardware profile mixed, and a tenth of the machines
// (--unreliable) miss up to 40% of their votes. Attackers know every seat and score, and can show any score at once.
// Honest validators never exit.
//
// # Strategies of the attackers
//
//   - mimic: Have the scores of honest machines.
//   - top-score: Have the highest scores.
//   - steer: Appear slow while they are in a target committee, and fastest elsewhere.
//   - rejoin: Exit unless they are in the target, and join under new identities, with unlimited bonds.
//   - interleave: Take the same share of every stratum, which maximizes the variance.
//   - adaptive: Interleave, but fill whole strata when that certainly takes a committee over one third.
//   - outlier: Interleave, but appear slow in the target, and show one attacker as the strongest of its stratum.
//   - remainder: Interleave, with more seats in the cohort whose partial stratum goes to the target.
//
// # Rules
//
//   - strata: The product's rule, and the default.
//   - uniform: The moving cohort is assigned at random.
//   - greedy: The strongest mover goes to the weakest committee.
//   - strata-compensated: strata, but the stratum with the widest capacity range is assigned like greedy.
//   - strata-latest-scores: strata on the latest scores instead of stratum scores.
//   - strata-open-admission: strata, but any number of joiners get a random committee at once.
package assignmentmodel
