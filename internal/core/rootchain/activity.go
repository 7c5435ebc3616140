package rootchain

import (
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/protocol"
)

// representativePercent is the share of seats from which the newest signers alone count as active.
// It is well above a quorum, since a certificate holds only the fastest voters.
const representativePercent = 75

// activity tracks, by seat of the current term's committee, who signed recently. Only the choice of
// leaders and relays depends on it. Its bitmaps are shared and never modified.
type activity struct {
	lastQuorum protocol.Bitmap // The signers of the latest header or timeout quorum.
	current    protocol.Bitmap // The signers of anything since the latest sample opened.
	previous   protocol.Bitmap // The same for the sample before, until every sample has closed.
	failed     protocol.Bitmap // The leaders whose terms in this committee had a forced end.
}

func (a *activity) addSigners(signers protocol.Bitmap) { a.current = mergeSeats(a.current, signers) }

func (a *activity) addQuorum(signers protocol.Bitmap) {
	a.lastQuorum = signers
	a.addSigners(signers)
}

func (a *activity) getActiveSeats(committee *protocol.Committee) protocol.Bitmap {
	if isRepresentative(a.current, committee) {
		return a.current
	}
	return mergeSeats(a.previous, a.current)
}

// getPreferredSeats returns the latest quorum and the active seats, for a draw after a forced end.
// Colluders that sign first can make up nearly all of a small set, and would then lead one after the
// other. So every second failed term passes isSmallSetTrusted as false, and gets nil for such a set.
func (a *activity) getPreferredSeats(committee *protocol.Committee, isSmallSetTrusted bool) (quorum, active protocol.Bitmap) {
	switch active = a.getActiveSeats(committee); {
	case isSmallSetTrusted:
		return a.lastQuorum, active
	case isRepresentative(active, committee):
		return nil, active
	}
	return nil, nil
}

func isRepresentative(seats protocol.Bitmap, committee *protocol.Committee) bool {
	return seats.Count()*100 >= committee.Size()*representativePercent
}

// markFailed also makes leader inactive until it signs again. Each forced end thus shrinks the set of
// preferred members, and a group cannot keep the leadership by resigning in turn.
func (a *activity) markFailed(committee *protocol.Committee, leader protocol.ValidatorID) {
	a.failed = mergeSeats(a.failed, selectSeats(committee, matchValidator(leader)))
	for _, seats := range a.listSignerSets() {
		hasSigned := matchSeats(committee, *seats)
		*seats = selectSeats(committee, func(id protocol.ValidatorID) bool { return id != leader && hasSigned(id) })
	}
}

func (a *activity) changeCommittee(from, to *protocol.Committee) {
	a.failed = nil
	for _, seats := range a.listSignerSets() {
		*seats = selectSeats(to, matchSeats(from, *seats))
	}
}

func (a *activity) listSignerSets() []*protocol.Bitmap {
	return []*protocol.Bitmap{&a.lastQuorum, &a.current, &a.previous}
}

// preference is a property that a leader should have.
type preference = func(protocol.ValidatorID) bool

func matchValidator(expected protocol.ValidatorID) preference {
	return func(id protocol.ValidatorID) bool { return id == expected }
}

func negate(isPreferred preference) preference {
	return func(id protocol.ValidatorID) bool { return !isPreferred(id) }
}

func matchReachable(s *State) preference {
	return func(id protocol.ValidatorID) bool { return s.Validators[id].PeerAddress != "" }
}

// matchActive covers the whole registry. The signatures of a stalled shard are too old to count.
func matchActive(s *State) preference {
	active := protocol.NewBitmap(len(s.Validators))
	for shard, record := range s.Shards {
		if s.IsStalled(protocol.ShardID(shard)) {
			continue
		}
		seats := record.activity.getActiveSeats(record.Term.Committee)
		for seat, id := range record.Term.Committee.Members {
			if seats.Has(seat) {
				active.Set(int(id))
			}
		}
	}
	return func(id protocol.ValidatorID) bool { return active.Has(int(id)) }
}

// ListInactiveMembers returns the members of committee that have signed nothing recently.
func ListInactiveMembers(s *State, committee *protocol.Committee) []protocol.ValidatorID {
	return slices.DeleteFunc(slices.Clone(committee.Members), matchActive(s))
}

// selectLeaderCandidates narrows committee to its reachable and unpenalized members, then by each of
// preferences in order. It skips a step that would leave fewer than minCount.
func selectLeaderCandidates(s *State, committee *protocol.Committee, minCount int, preferences []preference) []assignment.Candidate {
	members := filterMembers(committee.Members, matchReachable(s), 1)
	members = filterMembers(members, matchUnpenalized(s), minCount)
	for _, isPreferred := range preferences {
		members = filterMembers(members, isPreferred, minCount)
	}
	return listCandidates(s, members)
}

func filterMembers(members []protocol.ValidatorID, isPreferred preference, minCount int) []protocol.ValidatorID {
	if preferred := slices.DeleteFunc(slices.Clone(members), negate(isPreferred)); len(preferred) >= minCount {
		return preferred
	}
	return members
}

func listCandidates(s *State, ids []protocol.ValidatorID) []assignment.Candidate {
	candidates := make([]assignment.Candidate, len(ids))
	for index, id := range ids {
		candidates[index] = assignment.Candidate{ID: id, Score: s.Validators[id].Score}
	}
	return candidates
}

// GetRelayOrder returns origin, then the other members of committee: the active, the inactive and the
// outbound-only ones, each group by weight. Activity changes with Height, so validators agree on a
// relay tree only if they use the same state and salt.
func GetRelayOrder(s *State, committee *protocol.Committee, origin protocol.ValidatorID, salt uint64) []protocol.ValidatorID {
	seed := s.Assignment.Seed.Derive(labelRelays).Derive(uint64(origin)).Derive(salt)
	isReachable, isActive := matchReachable(s), matchActive(s)
	active := append(make([]protocol.ValidatorID, 0, committee.Size()+1), origin)
	var inactive, outboundOnly []protocol.ValidatorID
	for _, id := range assignment.OrderRelays(seed, listCandidates(s, committee.Members)) {
		switch {
		case id == origin:
		case !isReachable(id):
			outboundOnly = append(outboundOnly, id)
		case !isActive(id):
			inactive = append(inactive, id)
		default:
			active = append(active, id)
		}
	}
	return slices.Concat(active, inactive, outboundOnly)
}
