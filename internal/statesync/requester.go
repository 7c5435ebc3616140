package statesync

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxPendingRequests bounds a chain's requests in flight, each to a different peer.
	maxPendingRequests = 6
	// A request times out after minRequestTimeout plus the transfer time of all pending responses at
	// minBytesPerSecond. A response that arrives later is still used.
	minRequestTimeout = 500 * time.Millisecond
	maxRequestTimeout = 10 * time.Second
	minBytesPerSecond = 512 << 10
	// retryDelay keeps a refused request pending, which bounds the request rate when no peer has the data.
	retryDelay = 50 * time.Millisecond
	// blockRequestIndex is the chunkIndex of a request for blocks.
	blockRequestIndex = -1
)

// requestKey holds the fields of a request that its response repeats.
type requestKey struct {
	height     protocol.Height
	chunkIndex int
}

type request struct {
	key          requestKey
	firstHeight  protocol.Height // of a request for blocks, which covers [firstHeight, key.height]
	expectedSize int

	peer        protocol.ValidatorID
	sendTime    time.Duration
	isRefused   bool
	cancelTimer func()
}

// requester tracks a chain's requests in flight, and reports how each ended to the sourceSelector.
type requester struct {
	loop    host.Host
	sources *sourceSelector
	// onExpiry runs when a request has timed out or its retryDelay has passed.
	onExpiry func()
	pending  []*request
}

// sendRequest sends message to an idle peer. It returns false if there is none, or too many are pending.
func (r *requester) sendRequest(message host.Message, sent *request) bool {
	if len(r.pending) >= maxPendingRequests {
		return false
	}
	peer, found := r.sources.selectPeer(func(peer protocol.ValidatorID) bool { return r.findRequest(peer) == nil })
	if !found {
		return false
	}
	sent.peer, sent.sendTime = peer, r.loop.Elapsed()
	r.pending = append(r.pending, sent)
	timeout := minRequestTimeout
	for _, pending := range r.pending {
		timeout += time.Duration(pending.expectedSize) * time.Second / minBytesPerSecond
	}
	r.scheduleExpiry(sent, min(timeout, maxRequestTimeout))
	r.loop.Send(message, peer)
	return true
}

func (r *requester) scheduleExpiry(expiring *request, delay time.Duration) {
	expiring.cancelTimer = r.loop.After(delay, func() {
		if !expiring.isRefused {
			r.sources.removePeer(expiring.peer)
		}
		r.removeRequest(expiring)
		r.onExpiry()
	})
}

func (r *requester) findRequest(peer protocol.ValidatorID) *request {
	for _, pending := range r.pending {
		if pending.peer == peer {
			return pending
		}
	}
	return nil
}

// matchResponse returns the request that a response answers, or nil for a late or unsolicited response.
func (r *requester) matchResponse(peer protocol.ValidatorID, key requestKey) *request {
	if pending := r.findRequest(peer); pending != nil && pending.key == key && !pending.isRefused {
		return pending
	}
	return nil
}

// recordSuccess ends the request, if any, to which peer has sent the data.
func (r *requester) recordSuccess(peer protocol.ValidatorID, key requestKey) {
	if answered := r.matchResponse(peer, key); answered != nil {
		r.sources.recordSuccess(peer, r.loop.Elapsed()-answered.sendTime)
		r.removeRequest(answered)
	}
}

// recordRefusal schedules the retry of the request to which peer has sent no valid data, and reports
// whether there was such a request.
func (r *requester) recordRefusal(peer protocol.ValidatorID, key requestKey, isBusy bool) bool {
	refused := r.matchResponse(peer, key)
	if refused == nil {
		return false
	}
	if isBusy {
		r.sources.demotePeer(peer)
	} else {
		r.sources.removePeer(peer)
	}
	refused.isRefused = true
	refused.cancelTimer()
	r.scheduleExpiry(refused, retryDelay)
	return true
}

func (r *requester) removeRequest(removed *request) {
	removed.cancelTimer()
	r.pending = slices.DeleteFunc(r.pending, func(pending *request) bool { return pending == removed })
}

func (r *requester) cancelRequests() {
	for len(r.pending) > 0 {
		r.removeRequest(r.pending[0])
	}
}
