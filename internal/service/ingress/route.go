package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// initialWindow is what an idle TCP connection sends in one round trip (L9).
	initialWindow = 14_000
	// maxWindow keeps a message within protocol.MaxMessageSize.
	maxWindow = 1 << 20
	// The range of route.width. minWidth leaves one other path while the direct one is skipped.
	minWidth, initialWidth, maxWidth = 2, 6, 16
	// hedgeRounds is the wait for an Acknowledgement, in RootIntervals, before another peer is tried (L7).
	hedgeRounds = 2
	// bytesPerRound, unacknowledged on a path, add a RootInterval to that wait. One transfer with its witness can exceed any window.
	bytesPerRound = 256 << 10
	// resendRounds is the wait for the result of an acknowledged message. It exceeds the usual time to finality, and
	// grows with the request's age up to the length of a leader's backlog, so that a stall multiplies no work.
	resendRounds = 6
)

// route sends entries to any of several equivalent peers, until they need no more sending. It fills each peer's
// window before it uses the next, so a fast link carries large batches and a slow one is never the bottleneck.
type route struct {
	*environment
	paths []*path // By preference.
	// width is the number of paths in use. It grows with each timely acknowledgement, and halves with each timeout:
	// all paths of a forwarder end at one leader, and copies would only add to its delay.
	width int
	// isSlow doubles the hedge delay, once the direct peer has answered a message after its timeout (L5).
	isSlow bool
	// isNeeded reports whether an entry still needs this route.
	isNeeded    func(*entry) bool
	sendMessage func(peer protocol.ValidatorID, id uint64, entries []*entry)
	// isPerRequest keeps the entries of different requests in different messages.
	isPerRequest bool

	unsent        bounded.FairQueue[requesterPayer, *entry] // Weighted by payments.
	transmissions []*transmission                           // Oldest first.
	byID          map[uint64]*transmission
	overdueID     uint64 // Of the first message that the direct peer did not acknowledge in time.
}

// requesterPayer is the unit by which a route is shared. It includes the requester because a watched transfer is
// unverified, so a client could otherwise fill the queue of another client's payer.
type requesterPayer struct {
	requester
	payer protocol.Address
}

// path is a route's use of one peer.
type path struct {
	peer protocol.ValidatorID
	// window bounds flightSize, the unacknowledged bytes. It doubles while acknowledgements are prompt.
	window, flightSize int
	// A direct path saves a hop. After a failure it keeps its preference, and is only skipped until resumeTime.
	isDirect   bool
	resumeTime time.Duration
}

// transmission is a message with entries that may need another.
type transmission struct {
	id                uint64
	path              *path
	entries           []*entry
	size              int // 0 once acknowledged.
	flightSize        int // Of path, with this message.
	sendTime, dueTime time.Duration
}

func newRoute(env *environment, peers []protocol.ValidatorID) *route {
	r := &route{environment: env, width: initialWidth, byID: make(map[uint64]*transmission)}
	for _, peer := range peers {
		r.paths = append(r.paths, &path{peer: peer, window: initialWindow})
	}
	return r
}

func (r *route) getHedgeDelay() time.Duration {
	if r.isSlow {
		return 2 * hedgeRounds * r.Parameters.RootInterval
	}
	return hedgeRounds * r.Parameters.RootInterval
}

// queueEntry adds e, if it is needed, for the next sendUnsent.
func (r *route) queueEntry(e *entry) {
	if r.isNeeded(e) {
		r.unsent.Push(requesterPayer{e.request.requester, e.transfer.GetSigner()}, e, e.transfer.GetWeight())
	}
}

func (r *route) hasUnsent() bool { return r.unsent.GetTotalWeight() > 0 }

// sendUnsent sends as many entries as the windows allow.
func (r *route) sendUnsent() {
	for _, p := range r.paths[:min(len(r.paths), r.width)] {
		for r.hasUnsent() && p.flightSize < p.window && r.Loop.Elapsed() >= p.resumeTime {
			r.sendNext(p)
		}
	}
}

// sendNext sends up to MaxBatchTransfers entries within the window of p.
func (r *route) sendNext(p *path) {
	now := r.Loop.Elapsed()
	var messages []*transmission
	for size, count := p.flightSize, 0; r.hasUnsent() && count < MaxBatchTransfers && size < p.window; {
		e := r.unsent.Pop()
		if !r.isNeeded(e) {
			continue
		}
		index := slices.IndexFunc(messages, func(t *transmission) bool { return !r.isPerRequest || t.entries[0].request == e.request })
		if index < 0 {
			index, messages = len(messages), append(messages, &transmission{path: p, sendTime: now})
		}
		t, entrySize := messages[index], codec.MeasureSize(e.transfer)+e.transfer.Witness.GetSize()
		t.entries, t.size, size, count = append(t.entries, e), t.size+entrySize, size+entrySize, count+1
	}
	for _, t := range messages {
		p.flightSize += t.size
		t.id, t.flightSize, r.transmissions = r.Loop.Random().Uint64(), p.flightSize, append(r.transmissions, t)
		r.byID[t.id], t.dueTime = t, now+r.getHedgeDelay()+time.Duration(t.flightSize/bytesPerRound)*r.Parameters.RootInterval
		for _, e := range t.entries {
			e.messageID = t.id
		}
		r.sendMessage(p.peer, t.id, t.entries)
	}
}

func (r *route) applyAcknowledgement(acknowledgement *Acknowledgement) {
	now, round := r.Loop.Elapsed(), r.Parameters.RootInterval
	for _, id := range acknowledgement.IDs {
		switch t := r.byID[id]; {
		case t == nil:
			r.isSlow = r.isSlow || id == r.overdueID && id != 0
		case acknowledgement.IsDropped:
			t.dueTime = 0
			r.demotePeer(t.path.peer)
		case t.size > 0 && t.dueTime > 0:
			t.path.window = min(max(t.path.window, 2*t.flightSize), maxWindow)
			if now-t.sendTime > hedgeRounds*round*2/3 && !t.path.isDirect { // A relay is no way around a busy leader.
				t.path.window = initialWindow
			}
			if now-t.sendTime < hedgeRounds*round && r.hasUnsent() {
				r.width = min(r.width+1, maxWidth)
			}
			t.path.flightSize -= t.size
			delay := backlogFactor * delayTargetRounds * round // An earlier copy of a Forward would only lengthen the leader's backlog.
			if r.isPerRequest {
				delay = min(max(now-t.entries[0].request.startTime, resendRounds*round), delay)
			}
			t.size, t.dueTime = 0, t.sendTime+delay
		}
	}
	r.sendUnsent()
}

// demotePeer moves later messages away from peer.
func (r *route) demotePeer(peer protocol.ValidatorID) {
	index := slices.IndexFunc(r.paths, func(p *path) bool { return p.peer == peer })
	if index < 0 {
		return
	}
	p := r.paths[index]
	if p.window = initialWindow; p.isDirect {
		p.resumeTime = r.Loop.Elapsed() + hedgeRounds*r.Parameters.RootInterval
	} else {
		r.paths = append(slices.Delete(r.paths, index, index+1), p)
	}
}

// resendOverdue tries other peers for the messages without a timely acknowledgement or result.
func (r *route) resendOverdue() {
	r.transmissions = slices.DeleteFunc(r.transmissions, func(t *transmission) bool {
		isNeeded := slices.ContainsFunc(t.entries, func(e *entry) bool { return e.messageID == t.id && r.isNeeded(e) })
		if r.Loop.Elapsed() < t.dueTime && (isNeeded || t.size > 0) {
			return false
		}
		// Only a leader acknowledges a Forward, so an acknowledged one is not the fault of its path.
		if t.size > 0 || isNeeded && r.isPerRequest {
			r.demotePeer(t.path.peer)
		}
		if t.size > 0 {
			r.width = max(r.width/2, minWidth)
			if t.path.isDirect {
				r.overdueID = cmp.Or(r.overdueID, t.id)
			}
		}
		for _, e := range t.entries {
			if e.messageID == t.id {
				e.messageID = 0
				r.queueEntry(e)
			}
		}
		t.path.flightSize -= t.size
		delete(r.byID, t.id)
		return true
	})
	r.unsent.DeleteFunc(func(e *entry) bool { return !r.isNeeded(e) })
	r.sendUnsent()
}

func listTransfers(entries []*entry) []*protocol.Transfer {
	transfers := make([]*protocol.Transfer, len(entries))
	for index, e := range entries {
		transfers[index] = e.transfer
	}
	return transfers
}
