package rootchain

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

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
