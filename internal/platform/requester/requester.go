// Package requester gets items from untrusted peers. It owns the choice of peers, timeouts, hedging, back-off and the
// memory of how each peer has answered. Its callers own the messages, and verify the responses.
//
// A Call asks one peer at a time until its caller ends it, so one honest holder is enough. A timeout starts the next
// attempt, but a late response still counts. Peers are chosen in this order:
//
//  1. Those whose latest response was valid and took under 400 ms, the least busy first.
//  2. Those that were slower. Four attempts at once, and then one in 5 s, try another peer instead.
//  3. Those that were never asked, in the caller's order.
//  4. Those that were silent or refused, in rotation. Those that sent invalid data come last for 10 minutes.
//
// Once only the last group remains, some attempts go to the call's fallback peers, in the same order.
package requester

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
)

const (
	// slowLatency is the response time from which other peers are tried, so that a peer cannot keep the requests by
	// answering just before their timeouts.
	slowLatency = 400 * time.Millisecond
	// explorationInterval and explorationBurst limit those attempts. If the local link is slow, each only costs a handshake.
	explorationInterval = 5 * time.Second
	explorationBurst    = 3 * explorationInterval
	// invalidDataPenalty is added to the failure time of a peer that has sent invalid data.
	invalidDataPenalty = 10 * time.Minute
	// The expected size of the pending responses adds to a timeout. They should arrive at minBytesPerSecond, or at one
	// receive window in maxWindowDuration if that is faster.
	minBytesPerSecond = 512 << 10
	maxWindowDuration = 2 * time.Second
	// maxLostPeers bounds Requester.LostPeers.
	maxLostPeers = 12
)

// Policy holds the timing of a Requester.
type Policy struct {
	// An attempt times out after MinTimeout plus the transfer time of all pending responses, or twice the recent
	// latency if that is longer, but at most MaxTimeout.
	MinTimeout, MaxTimeout time.Duration
	// RetryInterval is the least time from a refused attempt to the next one. It doubles with each attempt of a call
	// at the same peer, up to MinTimeout.
	RetryInterval time.Duration
	// FallbackPeriod is the number of attempts of which one goes to a fallback peer, once all others have failed.
	FallbackPeriod int
}

// peerClass orders the peers.
type peerClass int

const (
	classFast peerClass = iota
	classSlow
	classUnknown
	classFailed
)

type peerRecord struct {
	class        peerClass
	latency      time.Duration // Of the latest response.
	failureTime  time.Duration // Of classFailed.
	timeoutEnd   time.Duration // Until then it counts as busy, if another peer answers.
	pendingCount int           // The calls that wait for this peer.
}

// Requester is the memory that the calls for one kind of item share. P identifies a peer, and its callers bound the
// number of values. All methods and callbacks run on one loop.
type Requester[P comparable] struct {
	Policy
	// LostPeers holds the latest peers that timed out after they had answered.
	LostPeers []P

	loop   host.Host
	peers  map[P]peerRecord
	window receiveWindow
	// latencies holds those of the last two responses. Only a slow local link or processor raises both.
	latencies          [2]time.Duration
	callCount          int
	pendingSize        int // The sum of the sizes of the calls.
	failedChoiceCount  int
	explorationLimiter bounded.CostLimiter[struct{}]
}

// New returns a Requester that knows no peer.
func New[P comparable](loop host.Host, policy Policy) *Requester[P] {
	return &Requester[P]{Policy: policy, loop: loop, peers: map[P]peerRecord{}, explorationLimiter: bounded.CostLimiter[struct{}]{BurstCost: explorationBurst}}
}

// Start begins call at the best peer. Without any peer, it tries again after MinTimeout.
func (r *Requester[P]) Start(call *Call[P]) {
	call.open(r)
	call.sendNextAttempt()
}

// StartAt begins call at peer.
func (r *Requester[P]) StartAt(call *Call[P], peer P) {
	call.open(r)
	call.sendAttempt(peer)
}

// TryStart is Start for one of many parallel calls. It returns false if maxCallCount calls are open, the local link is
// full, or every peer is busy. A fast peer is busy with depth calls, and any other with one.
func (r *Requester[P]) TryStart(call *Call[P], maxCallCount, depth int) bool {
	if r.callCount >= maxCallCount || r.callCount > 0 && r.pendingSize+call.Size > r.window.getSize() {
		return false
	}
	peer, isFound := r.selectPeer(call, depth)
	if isFound {
		r.StartAt(call, peer)
	}
	return isFound
}

// GetWindowSize returns the response bytes that TryStart lets the open calls expect.
func (r *Requester[P]) GetWindowSize() int { return r.window.getSize() }

// GetTimeout returns that of an attempt which starts now.
func (r *Requester[P]) GetTimeout() time.Duration {
	return min(max(r.getBaseTimeout(), 2*min(r.latencies[0], r.latencies[1])), r.MaxTimeout)
}

func (r *Requester[P]) getBaseTimeout() time.Duration {
	bytesPerSecond := max(minBytesPerSecond, time.Duration(r.window.getSize())*time.Second/maxWindowDuration)
	return min(r.MinTimeout+time.Duration(r.pendingSize)*time.Second/bytesPerSecond, r.MaxTimeout)
}

// DemotePeer moves peer behind the others, as a refusal does.
func (r *Requester[P]) DemotePeer(peer P) { r.recordFailure(peer, 0) }

// ForgetFailures keeps only those of invalid data.
func (r *Requester[P]) ForgetFailures() {
	now := r.loop.Elapsed()
	maps.DeleteFunc(r.peers, func(_ P, record peerRecord) bool {
		return record.class == classFailed && record.failureTime <= now && record.pendingCount == 0
	})
	r.failedChoiceCount = 0
}

func (r *Requester[P]) getRecord(peer P) peerRecord {
	if record, isKnown := r.peers[peer]; isKnown {
		return record
	}
	return peerRecord{class: classUnknown}
}

func (r *Requester[P]) addPending(peer P, count int) {
	record := r.getRecord(peer)
	record.pendingCount += count
	r.peers[peer] = record
}

func (r *Requester[P]) recordFailure(peer P, penalty time.Duration) {
	record := r.getRecord(peer)
	record.class, record.failureTime = classFailed, max(record.failureTime, r.loop.Elapsed()+penalty)
	r.peers[peer] = record
}

func (r *Requester[P]) recordTimeout(peer P) {
	if r.getRecord(peer).class < classUnknown {
		r.window.observeTimeout()
		r.LostPeers = bounded.Append(r.LostPeers, peer, maxLostPeers)
	}
	r.recordFailure(peer, 0)
	record := r.peers[peer]
	record.timeoutEnd = r.loop.Elapsed() + explorationInterval
	r.peers[peer] = record
}

func (r *Requester[P]) recordSuccess(peer P, latency time.Duration) {
	record := peerRecord{class: classFast, latency: latency, pendingCount: r.getRecord(peer).pendingCount}
	if latency >= slowLatency {
		record.class = classSlow
	}
	r.peers[peer] = record
	r.recordLatency(latency)
}

func (r *Requester[P]) recordLatency(latency time.Duration) {
	r.latencies = [2]time.Duration{r.latencies[1], latency}
}

func (r *Requester[P]) hasAnsweringPeer() bool {
	for _, record := range r.peers {
		if record.class < classUnknown {
			return true
		}
	}
	return false
}

// selectPeer takes the depth of TryStart, or 0 for none.
func (r *Requester[P]) selectPeer(call *Call[P], depth int) (peer P, isFound bool) {
	peer, isFound = r.selectFromClass(call, depth, classFast)
	if isFound && r.getRecord(peer).class == classSlow && len(call.attempts) == 0 && r.explorationLimiter.TryAddCost(struct{}{}, explorationInterval, r.loop.Elapsed()) {
		if other, hasOther := r.selectFromClass(call, depth, classUnknown); hasOther {
			return other, true
		}
	}
	return peer, isFound
}

// selectFromClass ignores the peers before minClass.
func (r *Requester[P]) selectFromClass(call *Call[P], depth int, minClass peerClass) (peer P, isFound bool) {
	peers := call.ListPeers()
	peer, isFound = r.findBest(call, peers, depth, minClass)
	if isFound && r.getRecord(peer).class < classFailed || call.ListFallback == nil {
		return peer, isFound
	}
	if isFound || minClass > classFast {
		r.failedChoiceCount++
	}
	isFallbackTurn := len(peers) == 0 || (isFound || minClass > classFast) && r.failedChoiceCount%r.FallbackPeriod == 0
	if other, hasOther := r.findBest(call, call.ListFallback(), depth, minClass); hasOther && (isFallbackTurn || r.getRecord(other).class < classUnknown) {
		return other, true
	}
	return peer, isFound
}

func (r *Requester[P]) findBest(call *Call[P], peers []P, depth int, minClass peerClass) (best P, isFound bool) {
	var bestRank [3]int64
	now, skipsSilent := r.loop.Elapsed(), depth > 0 && r.hasAnsweringPeer()
	for _, peer := range peers {
		record := r.getRecord(peer)
		isBusy := depth > 0 && record.pendingCount > 0 && (record.class != classFast || record.pendingCount >= depth)
		if record.class < minClass || isBusy || skipsSilent && now < record.timeoutEnd {
			continue
		}
		rank := [3]int64{int64(record.class)}
		if record.class < classUnknown {
			rank[1], rank[2] = int64(record.pendingCount), int64(record.latency)
		} else if record.class == classFailed { // Each call rotates by itself, or two could each keep the peer that lacks its item.
			rank[1], rank[2] = int64(call.attempts[peer].number), int64(record.failureTime)
		}
		if !isFound || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank, isFound = peer, rank, true
		}
	}
	return best, isFound
}

// ShufflePeers returns a copy of peers without self, in random order, which spreads the requests of many validators.
func ShufflePeers[P comparable](loop host.Host, peers []P, self P) []P {
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer P) bool { return peer == self })
	loop.Random().Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers
}
