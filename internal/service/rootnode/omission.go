package rootnode

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// maxBuiltHeaders bounds a block at about 48 kB. After a stall, a block with the whole backlog would time out too.
const maxBuiltHeaders = 120

func getHeaderLimit(state *rootchain.State) int { return max(maxBuiltHeaders, 2*len(state.Shards)) }

// limitHeaders keeps the next header of every shard before the second one of any, and so on.
func limitHeaders(parent *rootchain.State, headers []*protocol.CertifiedHeader) []*protocol.CertifiedHeader {
	isListed := make(map[protocol.BlockReference]bool, len(headers)) // Any validator can submit a copy.
	headers = slices.DeleteFunc(headers, func(header *protocol.CertifiedHeader) (isRepeated bool) {
		block := header.Header.Reference()
		isRepeated, isListed[block] = isListed[block], true
		return isRepeated
	})
	getDepth := func(h *protocol.CertifiedHeader) protocol.Height {
		return h.Header.Height - parent.GetHead(h.Header.Shard).Height
	}
	slices.SortStableFunc(headers, func(a, b *protocol.CertifiedHeader) int { return cmp.Compare(getDepth(a), getDepth(b)) })
	return headers[:min(len(headers), getHeaderLimit(parent))]
}

// hasPlace reports whether a leader that held header would have added it to block, whose result is state.
func hasPlace(block *protocol.RootBlock, state *rootchain.State, header *protocol.CertifiedHeader) bool {
	isSameShard := func(other *protocol.CertifiedHeader) bool { return other.Header.Shard == header.Header.Shard }
	isDeferred := len(block.Body.Headers) >= getHeaderLimit(state) && slices.ContainsFunc(block.Body.Headers, isSameShard)
	return !isDeferred && rootchain.CanRecordHeader(state, header)
}

// IsOmitted implements rootengine.Application.
func (a *application) IsOmitted(block *protocol.RootBlock, item simplex.OmittedItem) bool {
	switch state := a.states[block.Header.Hash()]; {
	case state == nil:
	case item.Timeout != nil:
		body := &protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{item.Timeout}}
		return rootchain.CanRecordTimeout(state, item.Timeout) && a.pool.final.VerifySignatures(a.pool.bls, body) == nil
	case item.Header != nil && hasPlace(block, state, item.Header):
		_, err := a.headers.verifyHeader(a.store.head.state, item.Header)
		return err == nil
	}
	return false
}

// FindOverdueItem implements rootengine.Application.
func (a *application) FindOverdueItem(block *protocol.RootBlock, minAge time.Duration) simplex.OmittedItem {
	state := a.states[block.Header.Hash()]
	if state == nil {
		return simplex.OmittedItem{} // The block is a filler.
	}
	for _, sender := range a.pool.listSenders() {
		held := a.pool.inboxes[sender]
		isOverdue := func(header *protocol.CertifiedHeader) bool {
			return a.loop.Elapsed()-held.arrivalTimes[header] >= minAge && hasPlace(block, state, header)
		}
		if index := slices.IndexFunc(held.items.Headers, isOverdue); index >= 0 {
			a.pool.verifyInbox(state, sender) // Blocks the sender of an invalid header.
			if verified := a.headers.findVerified(held.items.Headers[index]); verified != nil {
				return simplex.OmittedItem{Header: verified}
			}
		}
	}
	return simplex.OmittedItem{Timeout: a.pool.timeouts.findOverdue(state, a.loop.Elapsed()-minAge)}
}

// recordArrivals sets the arrival time of the new headers of sender, and of the timeout quorums that it has completed.
func (p *pool) recordArrivals(sender protocol.ValidatorID, now time.Duration) {
	p.timeouts.recordQuorums(now)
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
