package rootnode

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// IsOmitted implements rootengine.Application.
func (a *application) IsOmitted(block protocol.Hash, header *protocol.CertifiedHeader) bool {
	state := a.states[block]
	if state == nil || !rootchain.CanRecordHeader(state, header) {
		return false
	}
	_, err := a.headers.verifyHeader(a.store.head.state, header)
	return err == nil
}

// FindOverdueHeader implements rootengine.Application.
func (a *application) FindOverdueHeader(block protocol.Hash, minAge time.Duration) *protocol.CertifiedHeader {
	state := a.states[block]
	if state == nil {
		return nil // The block is a filler.
	}
	for _, sender := range slices.Sorted(maps.Keys(a.pool.inboxes)) {
		held := a.pool.inboxes[sender]
		isOverdue := func(header *protocol.CertifiedHeader) bool {
			return a.loop.Elapsed()-held.arrivalTimes[header] >= minAge && rootchain.CanRecordHeader(state, header)
		}
		if index := slices.IndexFunc(held.items.Headers, isOverdue); index >= 0 {
			a.pool.verifyInbox(state, sender) // Blocks the sender of an invalid header.
			if verified := a.headers.verified[held.items.Headers[index].Header.Reference()]; verified != nil {
				return verified
			}
		}
	}
	return nil
}

// recordArrivals sets the arrival time of the new headers of sender.
func (p *pool) recordArrivals(sender protocol.ValidatorID, now time.Duration) {
	held := p.inboxes[sender]
	if held == nil {
		return
	}
	arrivalTimes := make(map[*protocol.CertifiedHeader]time.Duration, len(held.items.Headers))
	for _, header := range held.items.Headers {
		arrivalTimes[header] = cmp.Or(held.arrivalTimes[header], now)
	}
	held.arrivalTimes = arrivalTimes
}
