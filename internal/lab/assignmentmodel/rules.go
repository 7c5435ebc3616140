package assignmentmodel

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/protocol"
)

// ProductRule names the rule that the root chain applies. The others are comparisons.
const ProductRule = "strata"

// rule is a way to assign committees. Every rule moves one cohort in each epoch.
type rule struct {
	assignCohort func(n *network, movers []validator)
	// readsLatestScores lets the movers choose their scores after they have seen who stays.
	readsLatestScores bool
	// admitsImmediately drops S13: any number of joiners get a random committee in any epoch.
	admitsImmediately bool
}

func getRules() map[string]rule {
	return map[string]rule{
		ProductRule:             {assignCohort: assignStrata},
		"strata-latest-scores":  {assignCohort: assignStrata, readsLatestScores: true},
		"strata-open-admission": {assignCohort: assignStrata, admitsImmediately: true},
		"strata-compensated":    {assignCohort: assignWithCompensation},
		"uniform":               {assignCohort: assignUniformly},
		"greedy":                {assignCohort: assignGreedily, readsLatestScores: true},
	}
}

func assignStrata(n *network, movers []validator) {
	candidates := make([]assignment.Candidate, len(movers))
	for index := range movers {
		candidates[index] = assignment.Candidate{ID: protocol.ValidatorID(index), Score: movers[index].score}
	}
	seed := assignment.Seed{}.Derive(n.random.Uint64())
	for index, shard := range assignment.AssignCohort(seed, candidates, n.committeeCount, n.getSeatOffset()) {
		movers[index].committee = int(shard)
	}
}

// assignWithCompensation assigns by strata, and then assigns the stratum with the widest range of capacities
// again: its strongest member goes to the weakest committee. That reads who stays, against S12.
func assignWithCompensation(n *network, movers []validator) {
	assignStrata(n, movers)
	if len(movers) == 0 || len(movers)%n.committeeCount != 0 {
		return // The seed selected a remainder, so the strata are unknown here.
	}
	var ranked, widest []*validator
	for index := range movers {
		ranked = append(ranked, &movers[index])
	}
	slices.SortStableFunc(ranked, compareRanks)
	getRange := func(stratum []*validator) int {
		return int(stratum[0].score.Capacity - stratum[len(stratum)-1].score.Capacity)
	}
	for stratum := range slices.Chunk(ranked, n.committeeCount) {
		slices.SortFunc(stratum, func(a, b *validator) int { return cmp.Compare(b.score.Capacity, a.score.Capacity) })
		if widest == nil || getRange(stratum) > getRange(widest) {
			widest = stratum
		}
	}
	for _, v := range widest {
		v.committee = noCommittee
	}
	totals, committees := n.sumCommittees(), n.random.Perm(n.committeeCount)
	slices.SortFunc(committees, func(a, b int) int { return cmp.Compare(totals[a].capacity, totals[b].capacity) })
	for rank, v := range widest {
		v.committee = committees[rank]
	}
}

// assignUniformly fills the vacant seats in random order, without reading scores.
func assignUniformly(n *network, movers []validator) {
	offset := n.getSeatOffset()
	for seat, index := range n.random.Perm(len(movers)) {
		movers[index].committee = (offset + seat) % n.committeeCount
	}
}

// assignGreedily gives the strongest remaining mover to the committee with the lowest total capacity
// that has a vacant seat.
func assignGreedily(n *network, movers []validator) {
	totals, vacancies, offset := n.sumCommittees(), make([]int, n.committeeCount), n.getSeatOffset()
	for seat := range movers {
		vacancies[(offset+seat)%n.committeeCount]++
	}
	order := n.random.Perm(len(movers))
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(movers[b].score.Capacity, movers[a].score.Capacity) })
	for _, index := range order {
		weakest := noCommittee
		for committee, vacancyCount := range vacancies {
			if vacancyCount > 0 && (weakest == noCommittee || totals[committee].capacity < totals[weakest].capacity) {
				weakest = committee
			}
		}
		movers[index].committee = weakest
		totals[weakest].addMember(&movers[index])
		vacancies[weakest]--
	}
}
