package bounded

import (
	"errors"
	"fmt"
)

// ErrFull is the error of an owner that has used its share of a Quota.
var ErrFull = errors.New("queue is full")

// Quota divides the capacity of a queue among owners. An owner may not hold more than remains
// free. In a queue that drains, n owners that flood thus get 1/(n+1) of the capacity each, and as much stays free.
// Owners that fill in turn and hold leave only 1/2^n: set MinShare if their number is bounded, and otherwise use an
// EvictingQuota.
type Quota[Owner comparable] struct {
	// MinShare is what each owner may hold even if too little is free. The total can exceed the capacity by that much
	// for each owner.
	MinShare int

	ownerKind string
	free      int
	reserved  map[Owner]int
}

// NewQuota returns an unused Quota. ownerKind names the owners in errors.
func NewQuota[Owner comparable](ownerKind string, capacity int) *Quota[Owner] {
	return &Quota[Owner]{ownerKind: ownerKind, free: capacity, reserved: make(map[Owner]int)}
}

// Reserve takes count units for owner. Its only error is ErrFull.
func (q *Quota[Owner]) Reserve(owner Owner, count int) error {
	reserved := q.reserved[owner]
	if reserved+count > max(q.free-count, q.MinShare) {
		return fmt.Errorf("%w: %s %v has %d entries queued, and capacity for %d remains",
			ErrFull, q.ownerKind, owner, reserved, max(q.free, 0))
	}
	q.reserved[owner] = reserved + count
	q.free -= count
	return nil
}

// Release returns count units that owner has reserved.
func (q *Quota[Owner]) Release(owner Owner, count int) {
	q.free += count
	if remaining := q.reserved[owner] - count; remaining > 0 {
		q.reserved[owner] = remaining
	} else {
		delete(q.reserved, owner)
	}
}

// CountOwners returns the number of owners with a reservation.
func (q *Quota[Owner]) CountOwners() int { return len(q.reserved) }
