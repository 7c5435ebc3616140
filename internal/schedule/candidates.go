package schedule

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// minCapacityPercent of the reference is the geometric mean of a mid-range machine and a slow one, which measures 35-50%.
const minCapacityPercent = 62

// maxAbsentDivisor limits the absent seats that SelectCandidates does not count to a fifth.
const maxAbsentDivisor = 5

// maxFailedDivisor passes over a member that has failed a quarter of its terms.
const maxFailedDivisor = 4

// filter is a reason to pass over a member. A higher value is a stronger reason.
type filter uint8

const (
	filterNone filter = iota
	filterUntimely
	filterSlow
	filterAbsent
	// The remaining filters apply however few candidates they leave, because their members cannot serve.
	filterPenalized
	filterUnreachable
)

// rankedMember orders members by filter, and within one filter by rank.
type rankedMember struct {
	id     protocol.ValidatorID
	filter filter
	rank   int
}

// SelectCandidates returns, sorted by ID, the members of committee that may lead, relay, collect or route (L2).
//
// It passes over members that are absent, well below the network's reference capacity, or untimely as
// leaders. Attackers can avoid each of these filters, so together with reachability they leave half of the
// seats: a fifth of the seats is then at most 40% of the candidates. If too few remain, the most timely
// member returns first, and then the fastest slow one. For that last step up to a fifth of the seats do not
// count if they are absent, because a failure of fast machines is no reason to let slow ones lead. The result is never empty.
func SelectCandidates(s *rootchain.State, committee *protocol.Committee) []protocol.ValidatorID {
	members := rankMembers(s, committee)
	maxFilter := max(filterAbsent, members[0].filter)
	absentCount := 0
	for _, member := range members {
		if member.filter == filterAbsent {
			absentCount++
		}
	}
	var candidates []protocol.ValidatorID
	for index, member := range members {
		seatCount := len(members)
		if member.filter >= filterSlow {
			seatCount -= min(absentCount, seatCount/maxAbsentDivisor)
		}
		if member.filter == filterNone || 2*index < seatCount && member.filter <= maxFilter {
			candidates = append(candidates, member.id)
		}
	}
	slices.Sort(candidates)
	return candidates
}

// OrderCandidates returns SelectCandidates in a uniform order that depends on the epoch's seed and on salt.
// A change of the candidates leaves the others in the same order.
func OrderCandidates(s *rootchain.State, committee *protocol.Committee, salt uint64) []protocol.ValidatorID {
	return shuffleCandidates(s, committee, s.Assignment.Seed.Derive(rootchain.LabelRelays).Derive(salt))
}

func shuffleCandidates(s *rootchain.State, committee *protocol.Committee, seed assignment.Seed) []protocol.ValidatorID {
	return keepCandidates(s, committee, assignment.ShuffleMembers(seed, committee.Members))
}

// keepCandidates filters members in place.
func keepCandidates(s *rootchain.State, committee *protocol.Committee, members []protocol.ValidatorID) []protocol.ValidatorID {
	candidates := SelectCandidates(s, committee)
	return slices.DeleteFunc(members, func(id protocol.ValidatorID) bool {
		_, isCandidate := slices.BinarySearch(candidates, id)
		return !isCandidate
	})
}

// rankMembers returns the members of committee, the most suitable first.
func rankMembers(s *rootchain.State, committee *protocol.Committee) []rankedMember {
	members := make([]rankedMember, committee.Size())
	applyFilter := func(id protocol.ValidatorID, reason filter, rank int) {
		if seat, isMember := committee.FindSeat(id); isMember && reason >= members[seat].filter {
			members[seat] = rankedMember{id, reason, rank}
		}
	}
	minCapacity := computeReferenceCapacity(s) * minCapacityPercent / 100
	for seat, id := range committee.Members {
		member := rankedMember{id: id}
		switch validator := &s.Validators[id]; {
		case validator.PeerAddress == "":
			member.filter = filterUnreachable
		case validator.Penalty.IsActive():
			member.filter = filterPenalized
		case validator.Membership.IsOutdated:
			member.filter = filterAbsent
		case validator.Capacity < minCapacity:
			member.filter, member.rank = filterSlow, -int(validator.Capacity)
		}
		members[seat] = member
	}
	for seat, counts := range s.CountTerms(committee) {
		// The share ranks first, and the count lets members that have failed every term take turns.
		if failed, total := int(counts.FailedTerms), int(counts.FailedTerms+counts.LedTerms); failed > 0 && failed*maxFailedDivisor >= total {
			applyFilter(committee.Members[seat], filterUntimely, (failed<<16/total)<<32+failed)
		}
	}
	for _, record := range s.Shards {
		for _, id := range record.Absent {
			applyFilter(id, filterAbsent, 0)
		}
	}
	slices.SortFunc(members, func(a, b rankedMember) int {
		return cmp.Or(cmp.Compare(a.filter, b.filter), cmp.Compare(a.rank, b.rank), cmp.Compare(a.id, b.id))
	})
	return members
}

// computeReferenceCapacity covers all seats, because a small committee can be mostly slow.
func computeReferenceCapacity(s *rootchain.State) reputation.Capacity {
	capacities := make([]reputation.Capacity, 0, len(s.Validators))
	for id := range s.Validators {
		if validator := &s.Validators[id]; validator.Membership.Status == rootchain.Seated {
			capacities = append(capacities, validator.Capacity)
		}
	}
	slices.Sort(capacities)
	return capacities[len(capacities)*reputation.ReferencePercentile/100]
}
