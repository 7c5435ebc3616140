package statesync

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxActiveRequests bounds the requests that a chain waits for, times the depth of a download. At most as
	// many more are probes that it no longer waits for.
	maxActiveRequests  = 6
	maxExpiredRequests = maxActiveRequests * int(maxRequestTimeout/minRequestTimeout)
	// A request times out after minRequestTimeout plus the transfer time of all pending responses at
	// minBytesPerSecond, or twice the latency of its peer or of the latest response if that is longer. A later
	// response is still used.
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
	extraDepth   int // the requests that a responsive peer may already have pending

	peer          protocol.ValidatorID
	sendTime      time.Duration
	startSize     int  // receiveWindow.receivedSize at sendTime
	isProbe       bool // peer was not ranked
	isSpeculative bool // a probe after a failed probe, or to a peer that timed out
	isRefused     bool
	cancelTimer   func()
}

func (r *request) countBlocks() int {
	return int(min(r.key.height-r.firstHeight+1, maxResponseHeaders))
}

// getPeerLimit is higher for blocks: with packet loss, six connections carry less than a loaded shard produces (L9).
func (r *request) getPeerLimit() int {
	if r.key.chunkIndex == blockRequestIndex {
		return maxRankedSources
	}
	return maxActiveRequests
}

// requester tracks a chain's requests in flight, and reports how each ended to the sourceSelector.
type requester struct {
	loop    host.Host
	sources *sourceSelector
	// onExpiry runs when a request has timed out or its retryDelay has passed.
	onExpiry func()
	window   receiveWindow
	pending  []*request
	// expired holds the latest requests that timed out, to measure the latency of late responses.
	expired         []*request
	lastProbeFailed bool
	// lostSources holds the latest peers that timed out after they had answered.
	lostSources []protocol.ValidatorID
}

// listActive returns the pending requests that are worth waiting for. While a ranked peer is idle, that
// excludes speculative and overdue probes; otherwise silent peers could hold the lowest missing item in
// turn, forever.
func (r *requester) listActive() []*request {
	idle, found := r.sources.findFastest(r.isIdle)
	if !found {
		return r.pending
	}
	overdueTime := r.loop.Elapsed() - max(slowLatency, 2*idle.latency)
	return slices.DeleteFunc(slices.Clone(r.pending), func(pending *request) bool {
		return pending.isSpeculative || (pending.isProbe && pending.sendTime < overdueTime)
	})
}

func (r *requester) isRequested(matches func(*request) bool) bool {
	return slices.ContainsFunc(r.listActive(), matches)
}

// sendRequest sends message to a peer. It returns false if none is available, or too many are active.
func (r *requester) sendRequest(message host.Message, sent *request) bool {
	active := r.listActive()
	flightSize := sent.expectedSize
	for _, other := range active {
		flightSize += other.expectedSize
	}
	if len(active) >= sent.getPeerLimit()*(1+sent.extraDepth) || len(active) > 0 && flightSize > r.window.getSize() {
		return false
	}
	peer, found := r.selectPeer(len(active), sent)
	if !found {
		return false
	}
	latency, isRanked := r.sources.findLatency(peer)
	sent.peer, sent.sendTime, sent.startSize = peer, r.loop.Elapsed(), r.window.receivedSize
	hasTimedOut := slices.ContainsFunc(r.expired, func(expired *request) bool { return expired.peer == peer })
	sent.isProbe, sent.isSpeculative = !isRanked, !isRanked && (r.lastProbeFailed || hasTimedOut)
	r.pending = append(r.pending, sent)
	timeout := minRequestTimeout
	for _, pending := range r.pending {
		timeout += time.Duration(pending.expectedSize) * time.Second / minBytesPerSecond
	}
	r.scheduleExpiry(sent, min(max(timeout, 2*latency, 2*r.window.latency), maxRequestTimeout))
	r.loop.Send(message, peer)
	return true
}

// selectPeer spreads the first requests, up to getPeerLimit, over idle peers. Further ones go only to peers that
// answer within slowLatency, so the queue at a saturated link stays short.
func (r *requester) selectPeer(activeCount int, sent *request) (protocol.ValidatorID, bool) {
	if activeCount < sent.getPeerLimit() {
		if peer, found := r.sources.selectPeer(r.isIdle, activeCount == len(r.pending)); found {
			return peer, true
		}
	}
	fastest, found := r.sources.findFastest(func(peer protocol.ValidatorID) bool { return r.countPending(peer) <= sent.extraDepth })
	return fastest.peer, found && fastest.latency < slowLatency
}

func (r *requester) scheduleExpiry(expiring *request, delay time.Duration) {
	expiring.cancelTimer = r.loop.After(delay, func() {
		if !expiring.isRefused {
			if _, isRanked := r.sources.findLatency(expiring.peer); isRanked {
				r.window.observeTimeout()
				r.lostSources = bounded.Append(r.lostSources, expiring.peer, maxRankedSources)
			}
			r.sources.removePeer(expiring.peer)
			r.expired = bounded.Append(r.expired, expiring, maxExpiredRequests)
		}
		r.lastProbeFailed = r.lastProbeFailed || expiring.isProbe
		r.removeRequest(expiring)
		r.onExpiry()
	})
}

func (r *requester) isIdle(peer protocol.ValidatorID) bool { return r.countPending(peer) == 0 }

func (r *requester) countPending(peer protocol.ValidatorID) (count int) {
	for _, pending := range r.pending {
		if pending.peer == peer {
			count++
		}
	}
	return count
}

// matchResponse returns the request that a response answers, or nil for a late or unsolicited response.
func (r *requester) matchResponse(peer protocol.ValidatorID, key requestKey) *request {
	for _, pending := range r.pending {
		if pending.peer == peer && pending.key == key && !pending.isRefused {
			return pending
		}
	}
	return nil
}

// recordSuccess ranks a peer that has sent size bytes for a pending or expired request, and ends the request.
func (r *requester) recordSuccess(peer protocol.ValidatorID, key requestKey, size int) {
	answered := r.matchResponse(peer, key)
	if answered == nil {
		index := slices.IndexFunc(r.expired, func(expired *request) bool { return expired.peer == peer && expired.key == key })
		if index < 0 {
			return
		}
		answered = r.expired[index]
		r.expired = slices.Delete(r.expired, index, index+1)
	}
	latency := r.loop.Elapsed() - answered.sendTime
	r.sources.recordSuccess(peer, latency)
	r.window.observeResponse(size, answered.startSize, latency)
	r.removeRequest(answered)
	r.lastProbeFailed = r.lastProbeFailed && !answered.isProbe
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
