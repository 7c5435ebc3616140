package rootchain

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// RetainedOutboxRoots is the number of a shard's latest final headers against which a delivery can
// be proved (S9).
const RetainedOutboxRoots = 32

// appendBounded returns a new slice with value after the last limit-1 elements of list.
func appendBounded[T any](list []T, value T, limit int) []T {
	return slices.Concat(list[max(len(list)+1-limit, 0):], []T{value})
}

// containsSeats reports whether every seat of subset is in set. Their lengths may differ.
func containsSeats(set, subset protocol.Bitmap) bool {
	for index, octet := range subset {
		if octet != 0 && (index >= len(set) || octet&^set[index] != 0) {
			return false
		}
	}
	return true
}

// mergeSeats returns the union of added and set, which is nil or equally long, and modifies neither.
func mergeSeats(set, added protocol.Bitmap) protocol.Bitmap {
	if containsSeats(set, added) {
		return set
	}
	union := slices.Clone(added)
	for index, octet := range set {
		union[index] |= octet
	}
	return union
}

// selectSeats returns the seats of committee whose members satisfy predicate.
func selectSeats(committee *protocol.Committee, predicate func(protocol.ValidatorID) bool) protocol.Bitmap {
	seats := protocol.NewBitmap(committee.Size())
	for seat, id := range committee.Members {
		if predicate(id) {
			seats.Set(seat)
		}
	}
	return seats
}

// matchSeats returns a predicate for the validators that hold one of seats in committee.
func matchSeats(committee *protocol.Committee, seats protocol.Bitmap) func(protocol.ValidatorID) bool {
	return func(id protocol.ValidatorID) bool {
		seat, isMember := committee.FindSeat(id)
		return isMember && seats.Has(seat)
	}
}

// matchMembers returns a predicate for the members of committee.
func matchMembers(committee *protocol.Committee) func(protocol.ValidatorID) bool {
	return func(id protocol.ValidatorID) bool { return slices.Contains(committee.Members, id) }
}

// hashHistory is a persistent list of the last RetainedOutboxRoots hashes. It has two generations
// of linked nodes, so an addition allocates one node instead of copying the list.
type hashHistory struct {
	recent, older *hashNode
	recentCount   uint64
}

type hashNode struct {
	hash     protocol.Hash
	previous *hashNode
}

func (h *hashHistory) add(hash protocol.Hash) {
	if h.recentCount == RetainedOutboxRoots {
		*h = hashHistory{older: h.recent}
	}
	h.recent = &hashNode{hash, h.recent}
	h.recentCount++
}

// find returns the hash that has age newer hashes.
func (h *hashHistory) find(age uint64) (protocol.Hash, bool) {
	node, distance := h.recent, age
	if age >= h.recentCount {
		node, distance = h.older, age-h.recentCount
	}
	if node == nil || age >= RetainedOutboxRoots {
		return protocol.Hash{}, false
	}
	for range distance {
		node = node.previous
	}
	return node.hash, true
}
