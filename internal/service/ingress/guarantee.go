package ingress

import (
	"github.com/salvora/salvora/internal/platform/bounded"
)

// guarantee is the capacity behind a StatusPending for this node's client, which may leave on that answer. Unlike the
// request's reservation, it cannot be evicted, and it passes to the requests that follow a slot move.
type guarantee struct {
	reservation *bounded.Reservation
	useCount    int
}

// addUse does nothing if g is nil.
func (g *guarantee) addUse() {
	if g != nil {
		g.useCount++
	}
}

// endUse releases g after its last use. It does nothing if g is nil.
func (g *guarantee) endUse() {
	if g == nil {
		return
	}
	if g.useCount--; g.useCount == 0 {
		g.reservation.Release()
	}
}

// guaranteeTable bounds the guarantees. Clients that exhaust it deny others only StatusPending, and no outcome.
type guaranteeTable struct {
	quota *bounded.Quota
}

func newGuaranteeTable() guaranteeTable {
	return guaranteeTable{bounded.NewQuota(maxOpenPayments)}
}

// coverRequest gives r a guarantee if it needs one, and reports whether its requester may be told StatusPending.
func (t guaranteeTable) coverRequest(r *request) bool {
	if r.stream == nil || r.WatchOnly || r.guarantee != nil {
		return true
	}
	reservation, err := t.quota.Reserve(r.weight, nil, uint64(r.Client))
	if err == nil {
		r.guarantee = &guarantee{reservation: reservation, useCount: 1}
	}
	return err == nil
}
