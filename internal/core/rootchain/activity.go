package rootchain

import (
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/protocol"
)

// ListInactiveMembers returns the members of committee whose votes the latest samples lack.
func ListInactiveMembers(s *State, committee *protocol.Committee) (ids []protocol.ValidatorID) {
	for _, record := range s.Shards {
		ids = append(ids, record.Absent...)
	}
	return slices.DeleteFunc(ids, func(id protocol.ValidatorID) bool { return !committee.HasMember(id) })
}

// GetRelayOrder returns origin, then the other members of committee: the active, the inactive and the
// outbound-only ones, each group by weight. Activity changes with Height, so validators agree on a
// relay tree only if they use the same state and salt.
func GetRelayOrder(s *State, committee *protocol.Committee, origin protocol.ValidatorID, salt uint64) []protocol.ValidatorID {
	seed := s.Assignment.Seed.Derive(LabelRelays).Derive(uint64(origin)).Derive(salt)
	absent := ListInactiveMembers(s, committee)
	active := append(make([]protocol.ValidatorID, 0, committee.Size()+1), origin)
	var inactive, outboundOnly []protocol.ValidatorID
	for _, id := range assignment.OrderRelays(seed, listCandidates(s, committee.Members)) {
		switch {
		case id == origin:
		case s.Validators[id].PeerAddress == "":
			outboundOnly = append(outboundOnly, id)
		case slices.Contains(absent, id):
			inactive = append(inactive, id)
		default:
			active = append(active, id)
		}
	}
	return slices.Concat(active, inactive, outboundOnly)
}
