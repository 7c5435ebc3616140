package rootchain

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

// RankByCapacity returns the members of committee by descending capacity, then by ID.
func RankByCapacity(s *State, committee *protocol.Committee) []protocol.ValidatorID {
	return slices.SortedStableFunc(slices.Values(committee.Members), func(left, right protocol.ValidatorID) int {
		return cmp.Compare(s.Validators[right].Capacity, s.Validators[left].Capacity)
	})
}

// GetCapacityQuantile returns the capacity that the strongest 1/divisor of committee reaches.
func GetCapacityQuantile(s *State, committee *protocol.Committee, divisor int) reputation.Capacity {
	ranked := RankByCapacity(s, committee)
	return s.Validators[ranked[(len(ranked)-1)/divisor]].Capacity
}

// GetSlowMemberCapacity returns the capacity below which a member is far slower than most of committee:
// half of the median.
func GetSlowMemberCapacity(s *State, committee *protocol.Committee) reputation.Capacity {
	return GetCapacityQuantile(s, committee, 2) / 2
}
