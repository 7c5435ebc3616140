package rootchain

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// countSurplusSeats returns by how many seats a root of all seatCount validators exceeds 3f+1. Each of those raises the
// quorum by one, so every quorum remains one without them, whoever they are. A root that is a sample has none.
func countSurplusSeats(s *State, seatCount int) int {
	if seatCount == 0 || s.Parameters.GetRootSize(seatCount) < seatCount {
		return 0
	}
	return (seatCount - 1) % 3
}

// hasNewSeat reports whether m has been admitted, and has not completed its first epoch.
func hasNewSeat(s *State, m *Membership) bool { return m.SeatEpoch >= max(s.Epoch, 1) }

// listNonVoters returns the seated validators that the root may omit: the new ones, those that it omits until they vote, and
// those without a vote in the last epoch that do not count as running. They are in that order, so that a stalled committee
// replaces no root member by one that has stopped. Those with a recent heartbeat come last, because a light validator votes in the root.
func listNonVoters(s *State) []protocol.ValidatorID {
	counts := addSeats(s, seatCounts{isOptimistic: true})
	getRank := func(id protocol.ValidatorID) int {
		m := &s.Validators[id].Membership
		return slices.Index([]bool{hasNewSeat(s, m), m.SkipsRoot, !hasRecentHeartbeat(s, id), true}, true)
	}
	nonVoters := slices.DeleteFunc(listSeated(s), func(id protocol.ValidatorID) bool {
		m := &s.Validators[id].Membership
		return !hasNewSeat(s, m) && (s.Evidence.HasVoteInNewestEpoch(id) || !m.SkipsRoot && counts.isRunning(s, id))
	})
	slices.SortStableFunc(nonVoters, func(a, b protocol.ValidatorID) int { return cmp.Compare(getRank(a), getRank(b)) })
	return nonVoters
}

// freezeAssignmentInputs records what the next assignment reads besides the scores, on a copy of the registry (S12).
func freezeAssignmentInputs(s *State) {
	nonVoters := listNonVoters(s)
	for id := range s.Validators {
		validator := &s.Validators[id]
		validator.Membership.SkipsRoot, validator.Membership.IsOutboundOnly = false, validator.PeerAddress == ""
	}
	for _, id := range nonVoters[:min(len(nonVoters), countSurplusSeats(s, len(listSeated(s))))] {
		s.Validators[id].Membership.SkipsRoot = true
	}
}
