package mempool

import "fmt"

// quota divides a bounded number of payments among owners. An owner may not hold more than remains
// free, so n owners that flood get 1/(n+1) of the capacity each, and as much stays free for others.
type quota[Owner comparable] struct {
	ownerKind string
	free      int
	reserved  map[Owner]int
}

func newQuota[Owner comparable](ownerKind string, capacity int) *quota[Owner] {
	return &quota[Owner]{ownerKind: ownerKind, free: capacity, reserved: make(map[Owner]int)}
}

func (q *quota[Owner]) reservePayments(owner Owner, count int) error {
	reserved := q.reserved[owner]
	if reserved+count > q.free-count {
		return fmt.Errorf("%w: %s %v has %d payments queued, and capacity for %d remains",
			ErrBusy, q.ownerKind, owner, reserved, q.free)
	}
	q.reserved[owner] = reserved + count
	q.free -= count
	return nil
}

func (q *quota[Owner]) releasePayments(owner Owner, count int) {
	q.free += count
	if remaining := q.reserved[owner] - count; remaining > 0 {
		q.reserved[owner] = remaining
	} else {
		delete(q.reserved, owner)
	}
}
