package assignmentmodel

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

const (
	// targetCommittee is the committee that attackers try to capture. It gets a seat from the partial
	// stratum of cohort 0, if there is one.
	targetCommittee = 0
	// topCapacity is that of an answer after 1 ms, which no honest machine reaches.
	topCapacity = reputation.ProbeSize
	// shiftedAttackerPercent is the share of each other cohort's attackers that shiftAttackers moves. It
	// maximizes the target's Chernoff bound for a quorum at 40 committees of 25.
	shiftedAttackerPercent = 10
)

// strategy is the joint behavior of the attackers. They know every score and seat, and no future seed.
// They can show any score at once, although a real score follows a whole window of evidence.
type strategy struct {
	// chooseScores may overwrite the scores of the attackers in cohort.
	chooseScores func(n *network, cohort []validator)
	// chooseCohorts, if set, runs once before the first assignment.
	chooseCohorts func(n *network)
	// changeMembership, if set, runs before each assignment.
	changeMembership func(n *network)
}

func getStrategies() map[string]strategy {
	return map[string]strategy{
		"mimic":      {chooseScores: keepHonestScores},
		"top-score":  {chooseScores: showTopScores},
		"steer":      {chooseScores: steerScores},
		"rejoin":     {chooseScores: keepHonestScores, changeMembership: rejoinOutsideTarget},
		"interleave": {chooseScores: interleaveScores},
		"outlier":    {chooseScores: showOneOutlier},
		"adaptive":   {chooseScores: adaptScores},
		"remainder":  {chooseScores: interleaveScores, chooseCohorts: shiftAttackers},
	}
}

// splitCohort returns the attackers and the honest validators of cohort.
func splitCohort(cohort []validator) (attackers, honest []*validator) {
	honest = make([]*validator, 0, len(cohort))
	for index := range cohort {
		if v := &cohort[index]; v.isAttacker {
			attackers = append(attackers, v)
		} else {
			honest = append(honest, v)
		}
	}
	return attackers, honest
}

// keepHonestScores leaves each attacker the score of an honest machine.
func keepHonestScores(*network, []validator) {}

// showTopScores fills whole strata with attackers, so that every committee gets the same number.
func showTopScores(_ *network, cohort []validator) {
	for index := range cohort {
		if v := &cohort[index]; v.isAttacker {
			v.score = reputation.Score{Trust: reputation.MaxTrust, WorkShare: reputation.MaxTrust, Capacity: topCapacity}
		}
	}
}

// steerScores makes the target look weak and all other attackers strong, so that a rule which
// compensates a weak committee sends them there.
func steerScores(n *network, cohort []validator) {
	showTopScores(n, cohort)
	for index := range cohort {
		if v := &cohort[index]; v.isAttacker && v.committee == targetCommittee {
			v.score.Capacity = 1
		}
	}
}

// interleaveScores copies the honest scores at evenly spaced ranks. Every stratum then has the same
// share of attackers, which maximizes the variance of a committee's count: it is binomial.
func interleaveScores(_ *network, cohort []validator) {
	attackers, honest := splitCohort(cohort)
	if len(honest) == 0 {
		return
	}
	slices.SortFunc(honest, compareRanks)
	for rank, attacker := range attackers {
		attacker.score = honest[(2*rank+1)*len(honest)/(2*len(attackers))].score
	}
}

func compareRanks(a, b *validator) int {
	return cmp.Compare(assignment.GetRankKey(a.score), assignment.GetRankKey(b.score))
}

// showOneOutlier interleaves, but makes the target look weak and one attacker look strongest. A rule that
// compensates with even one stratum then gives that attacker a certain seat in the target.
func showOneOutlier(n *network, cohort []validator) {
	interleaveScores(n, cohort)
	attackers, _ := splitCohort(cohort)
	for _, attacker := range attackers {
		if attacker.committee == targetCommittee {
			attacker.score.Capacity = 1
		}
	}
	if outside := listOutsideTarget(cohort); len(outside) > 0 {
		outside[0].score = reputation.Score{Trust: 0, Capacity: topCapacity - 1} // The lowest rank of the rack servers' band.
	}
}

// adaptScores removes the variance of cohort's assignment when its mean is enough to take some committee
// over one third, given the attackers of the other cohorts. Otherwise it maximizes the variance.
func adaptScores(n *network, cohort []validator) {
	attackers, _ := splitCohort(cohort)
	totals := n.sumCommittees()
	for _, attacker := range attackers {
		if attacker.committee != noCommittee {
			totals[attacker.committee].attackerCount--
		}
	}
	requiredCount := protocol.CountOverThird(len(cohort)*len(n.cohorts)/n.committeeCount) - len(attackers)/n.committeeCount
	if slices.ContainsFunc(totals, func(t committeeTotals) bool { return t.attackerCount >= requiredCount }) {
		showTopScores(n, cohort)
	} else {
		interleaveScores(n, cohort)
	}
}

// shiftAttackers exchanges attackers of the other cohorts for honest validators of cohort 0, which
// holds more seats in the target than they do if it has a partial stratum. Attackers could reach this
// state by taking the seats of honest validators that exit.
func shiftAttackers(n *network) {
	for _, cohort := range n.cohorts[1:] {
		attackers, _ := splitCohort(cohort)
		_, honest := splitCohort(n.cohorts[0])
		for index := range min(len(attackers)*shiftedAttackerPercent/100, len(honest)) {
			*attackers[index], *honest[index] = *honest[index], *attackers[index]
		}
	}
}

// rejoinOutsideTarget replaces the attackers outside the target with new identities, as far as the
// rule admits them. Attackers have spare bonds, so a locked bond never costs them a seat.
func rejoinOutsideTarget(n *network) {
	if n.rule.admitsImmediately {
		for _, cohort := range n.cohorts {
			for _, attacker := range listOutsideTarget(cohort) {
				replaceIdentity(n, attacker)
				attacker.committee = n.random.IntN(n.committeeCount)
			}
		}
		return
	}
	cohortSizes := make([]int, len(n.cohorts))
	for index, cohort := range n.cohorts {
		cohortSizes[index] = len(cohort)
	}
	leavers := listOutsideTarget(n.cohorts[n.getMovingCohort()])
	// Only those whose replacement is admitted exit: any other exit would lower the attackers' share.
	for _, attacker := range leavers[:assignment.CountAdmissions(cohortSizes, n.getMovingCohort(), len(leavers), len(leavers))] {
		replaceIdentity(n, attacker)
	}
}

func listOutsideTarget(cohort []validator) []*validator {
	attackers, _ := splitCohort(cohort)
	return slices.DeleteFunc(attackers, func(v *validator) bool { return v.committee == targetCommittee })
}

func replaceIdentity(n *network, v *validator) {
	v.registeredEpochs = 0
	v.score = n.scorer.drawScore(v.machine, v.registeredEpochs)
}
