package assignment

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

// CountExcludable returns how many of seatCount validators may still be released or excluded from the
// root. Together with absentCount released ones, they stay within 10% of the registry (S15).
func CountExcludable(seatCount, absentCount int) int {
	return max((seatCount+absentCount)*(100-protocol.RootEligiblePercent)/100-absentCount, 0)
}

// SampleRoot returns a uniform sample of size validators, sorted by ID, from the 90% or more of registry with the
// highest work share: a quorum gains nothing from a member that is trusted, but too slow to vote. It ignores capacity,
// which rests on leaders' reports (S15), and never bars the top tier, so a few missed votes cost no seat.
func SampleRoot(seed Seed, registry []Candidate, size, absentCount int) []protocol.ValidatorID {
	maxExcludedCount := min(CountExcludable(len(registry), absentCount), len(registry)-size)
	eligible := make([]protocol.ValidatorID, 0, len(registry))
	var excluded []Candidate
	for _, candidate := range registry {
		if candidate.WorkShare.GetTier() == reputation.TierCount-1 {
			eligible = append(eligible, candidate.ID)
		} else {
			excluded = append(excluded, candidate)
		}
	}
	random := newGenerator(seed, labelRootSample)
	if len(excluded) > maxExcludedCount {
		// The seed breaks ties, so that no ID has an advantage.
		shufflePrefix(random, excluded, len(excluded))
		slices.SortStableFunc(excluded, func(a, b Candidate) int { return cmp.Compare(a.WorkShare, b.WorkShare) })
		for _, candidate := range excluded[maxExcludedCount:] {
			eligible = append(eligible, candidate.ID)
		}
	}
	shufflePrefix(random, eligible, size)
	return slices.Sorted(slices.Values(eligible[:size]))
}
