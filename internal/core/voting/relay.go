package voting

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// GetRelayChildren returns the peers to which self forwards a message. order lists a complete tree of
// degree fanout breadth first: the origin, then the strongest members, so the weakest are leaves. The
// result aliases order and must not be modified; it is nil for a leaf and for a non-member.
func GetRelayChildren(order []protocol.ValidatorID, fanout int, self protocol.ValidatorID) []protocol.ValidatorID {
	index := slices.Index(order, self)
	start := index*fanout + 1
	if index < 0 || start >= len(order) {
		return nil
	}
	return slices.Clip(order[start:min(start+fanout, len(order))])
}
