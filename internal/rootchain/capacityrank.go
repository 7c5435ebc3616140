package rootchain

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// RankByCapacity returns the members of committee by descending capacity, then by ID.
func RankByCapacity(s *State, committee *protocol.Committee) []protocol.ValidatorID {
	return slices.SortedStableFunc(slices.Values(committee.Members), func(left, right protocol.ValidatorID) int {
		return cmp.Compare(s.Validators[right].Capacity, s.Validators[left].Capacity)
	})
}
