package rootnode

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/requester"
	"github.com/salvora/salvora/protocol"
)

// Intervals of the follower, in units of Parameters.RootInterval.
const (
	// silenceRounds without a block start the polling of other peers, one in each round.
	silenceRounds = 2
	// lateRounds is the age at which the head is late, and the interval of the polls that this causes.
	lateRounds = 4
	// replayRounds is the time with a late head after which a checkpoint is preferred to blocks.
	replayRounds     = 16
	maxTimeoutRounds = 64
	// batchRounds is the interval of a slow machine's polls. It is below RootTimeout, after which the root counts as halted.
	batchRounds = 3
	// staleBatchRounds is the age of a batch's newest block at which a slow machine changes its source and pauses its other work.
	// After that long without a batch, an empty answer makes it take part again.
	staleBatchRounds = 10
)

const (
	// pollsPerHandshake is the number of polls of which one goes to a peer without an open connection. While the
	// root stalls, all validators poll, and their handshakes would slow its members down further.
	pollsPerHandshake = 4
	// maxTimeoutDoublings bounds the wait for an announced response, which doubles with each that does not arrive in time.
	maxTimeoutDoublings = 3
	// checkpointTimePerValidator is the transfer time of a registry entry on a slow link.
	checkpointTimePerValidator = time.Millisecond
)

// follower requests final blocks while pushes are missing or late. It trusts no claim: a peer is asked again for as long
// as it delivers proved data quickly, and the others are polled in turn. So one honest peer is enough.
// A slow machine takes no pushes and casts no votes. It polls for a batch every batchRounds, while the chain advances without it.
type follower struct {
	loop  host.Host
	self  protocol.ValidatorID
	store *store
	round time.Duration
	// onPoll receives each peer that the requester has chosen.
	onPoll func(protocol.ValidatorID)
	// onSlow receives each change of meter.isSlow.
	onSlow func(isSlow bool)
	meter  importMeter

	subscriber   *subscriber
	laterSources sourceList // From Node.ObserveLaterEpoch.
	requester    *requester.Requester[protocol.ValidatorID]
	call         *requester.Call[protocol.ValidatorID] // It lasts until the next block.
	lastSource   []protocol.ValidatorID                // The sender of the latest useful response, if any.
	pollCount    int
	timeoutCount int                 // Of the large responses of call.
	pollHeight   protocol.RootHeight // The head's height at the latest poll.

	cancelTimeout              func()
	nextHintTime, nextLateTime time.Duration
	pollTime, deliveryTime     time.Duration // Of the latest poll, and of the latest useful response.
	// replayStartTime is when the head was last timely, or a checkpoint arrived.
	replayStartTime time.Duration
	// isDownloading is set while a peer that has delivered a batch, or announced one, has not timed out.
	isDownloading bool
	// isHintOnly ends call after its first attempt, unless a silence or a late head confirms the hint.
	isHintOnly bool
}

func newFollower(loop host.Host, self protocol.ValidatorID, store *store) *follower {
	round := store.head.state.Parameters.RootInterval
	policy := requester.Policy{MinTimeout: round, MaxTimeout: maxTimeoutRounds * round, RetryInterval: round, FallbackPeriod: pollsPerHandshake}
	f := &follower{
		loop: loop, self: self, store: store, round: round, subscriber: &subscriber{loop: loop}, cancelTimeout: func() {},
		requester: requester.New[protocol.ValidatorID](loop, policy), replayStartTime: loop.Elapsed(),
	}
	f.meter = importMeter{loop: loop, self: self, onChange: f.applySpeed}
	return f
}

// start polls at the pace of a silence, because no block has arrived.
func (f *follower) start() {
	if f.subscriber.updateCandidates(f.store.head.state, f.self); f.isHeadLate() {
		f.startPolls()
	}
	f.observeProgress()
	f.setPollInterval(1)
}

// observeConsensusBlock notes a block that this validator finalized itself.
func (f *follower) observeConsensusBlock() {
	f.meter.measureConsensus(f.store.head)
	f.subscriber.cancelSubscriptions()
	f.observeProgress()
}

// delivery describes a response that has extended the store.
type delivery struct {
	hasMore     bool // The sender's claim.
	isBatch     bool // It added more than pushes could have.
	isOvertaken bool // It starts below the head, and is not the awaited batch.
}

// observeDelivery notes that peer was the first to deliver some data. After a batch it asks again, and does without pushes,
// which cost more per block. A machine that is too slow for them thus follows a few blocks behind.
func (f *follower) observeDelivery(peer protocol.ValidatorID, d delivery) {
	f.subscriber.updateCandidates(f.store.head.state, f.self)
	f.lastSource, f.deliveryTime = []protocol.ValidatorID{peer}, f.loop.Elapsed()
	wasPolled := f.call.IsAwaiting(peer)
	if d.isOvertaken && f.subscriber.isSuspended && f.call.IsOpen() { // Another request would keep the number in flight from falling.
		f.restartTimeout()
		return
	}
	f.call.Complete(peer, 0)
	if f.meter.isSlow && !d.hasMore {
		if f.isStale(f.store.head.state) {
			f.requester.DemotePeer(peer)
		}
		f.awaitNextBatch()
		return
	}
	if d.isBatch {
		f.subscriber.suspendSubscriptions()
	} else if d.hasMore || f.isHeadLate() {
		f.requester.DemotePeer(peer) // It may deliver too little on purpose.
	}
	if !d.isBatch && !d.hasMore {
		f.resumePushes()
		return
	}
	f.restartTimeout()
	f.setPollInterval(1)
	if f.isDownloading = d.isBatch; d.isBatch && !wasPolled && !f.call.IsOpen() {
		f.requester.StartAt(f.newCall(), peer)
	}
	f.startPolls()
}

func (f *follower) applySpeed() {
	if f.onSlow(f.meter.isSlow); f.meter.isSlow {
		f.deliveryTime = f.loop.Elapsed()
		f.awaitNextBatch()
	} else {
		f.resumePushes()
	}
}

func (f *follower) awaitNextBatch() {
	f.isDownloading, f.replayStartTime = false, f.loop.Elapsed()
	f.subscriber.suspendSubscriptions()
	f.restartTimeout()
}

// isStale reports whether a slow machine that has just reached state is falling behind.
func (f *follower) isStale(state *rootchain.State) bool {
	return f.meter.isSlow && f.loop.Now().Sub(state.Timestamp) > staleBatchRounds*f.round
}

// observeUseless notes a response that has added nothing, and was not overtaken.
func (f *follower) observeUseless(peer protocol.ValidatorID, isInvalid bool) {
	f.isDownloading = f.isDownloading && !f.call.IsAwaiting(peer)
	if isInvalid {
		f.call.Reject(peer)
	} else {
		f.call.Refuse(peer)
	}
}

// isLatestPoll reports whether the request that peer got at height is the awaited one.
func (f *follower) isLatestPoll(peer protocol.ValidatorID, height protocol.RootHeight) bool {
	return f.call.IsAwaiting(peer) && height == f.pollHeight
}

// observeOvertaken notes a response that starts below the head. isLong shows that the pushes lagged far behind its request.
func (f *follower) observeOvertaken(peer protocol.ValidatorID, isLong bool) {
	if f.call.Refuse(peer) && isLong && f.requester.GetTimeout() > lateRounds*f.round { // One peer cannot raise the timeout.
		f.subscriber.suspendSubscriptions()
	}
}

// resumePushes follows a sign that a peer has nothing beyond the head.
func (f *follower) resumePushes() {
	f.isDownloading, f.subscriber.isSuspended = false, false
	if len(f.lastSource) > 0 && f.store.head.state.Assignment.Root.HasMember(f.lastSource[0]) {
		f.subscriber.promoteSource(f.lastSource[0])
	}
	f.observeProgress()
}

// handleNotice delays further polls while peer sends a large response, because they would put more copies on a slow link.
func (f *follower) handleNotice(peer protocol.ValidatorID, notice *syncNotice) error {
	timeout := lateRounds*f.round<<min(f.timeoutCount, maxTimeoutDoublings) + time.Duration(len(f.store.head.state.Validators))*checkpointTimePerValidator
	if notice.IsEmpty {
		switch {
		case !f.call.Refuse(peer):
		case !f.meter.isSlow && f.subscriber.isSuspended:
			f.resumePushes()
		case f.meter.isSlow && f.loop.Elapsed() > f.deliveryTime+staleBatchRounds*f.round: // A timeout may be its own fault.
			f.meter.setSlow(false, "the root has stalled, and may need this validator")
		}
	} else if f.isHeadLate() && f.call.Accept(peer, timeout) {
		f.isDownloading = true
	}
	return nil
}

// isFetching reports whether a peer is delivering more data, or a checkpoint is due.
func (f *follower) isFetching() bool {
	return f.isDownloading || f.store.transitions.getCount() > f.store.head.state.Epoch
}

// observeLagHint polls a peer that seems to be ahead, at most once per timeout. It does not delay the other polls.
func (f *follower) observeLagHint(peer protocol.ValidatorID) {
	now := f.loop.Elapsed()
	if now < f.nextHintTime || f.isDownloading || f.meter.isSlow {
		return
	}
	if f.nextHintTime = now + f.requester.GetTimeout(); f.call.IsOpen() {
		f.sendRequest(peer)
	} else {
		f.requester.StartAt(f.newCall(), peer)
		f.isHintOnly = true
	}
}

// observeProgress ends the polls and maintains the subscription, at start and after each new head.
func (f *follower) observeProgress() {
	if f.meter.isSlow {
		return
	}
	state := f.store.head.state
	f.subscriber.updateCandidates(state, f.self)
	if !f.subscriber.isSuspended && (len(f.subscriber.sources) > 0 || !state.Assignment.Root.HasMember(f.self)) {
		if f.subscriber.maintainSubscriptions(state.Height) {
			// A standby peer replaces sources that are all steadily slower than it, whatever the local clock says.
			f.sendRequest(f.subscriber.drawStandby())
		}
	}
	if f.isHeadLate() { // A source must not hold this validator back by delivering slowly.
		f.setPollInterval(lateRounds)
		if now := f.loop.Elapsed(); now >= f.nextLateTime {
			f.nextLateTime = now + lateRounds*f.round
			f.startPolls()
		}
	} else {
		f.call.Abandon()
		f.isDownloading = false
		f.setPollInterval(1)
		if f.replayStartTime = f.loop.Elapsed(); state.Height == f.pollHeight+renewalBlocks {
			f.requester.ForgetFailures()
		}
	}
	f.restartTimeout()
}

func (f *follower) setPollInterval(roundCount time.Duration) {
	f.requester.MinTimeout, f.requester.RetryInterval = roundCount*f.round, roundCount*f.round
}

func (f *follower) isHeadLate() bool {
	state := f.store.head.state
	return f.loop.Now().Sub(state.Timestamp) > lateRounds*f.round || f.store.transitions.getCount() < state.Epoch
}

func (f *follower) restartTimeout() {
	f.cancelTimeout()
	delay, roundCount := silenceRounds*f.round, time.Duration(1)
	if f.meter.isSlow {
		delay, roundCount = max(f.pollTime+batchRounds*f.round-f.loop.Elapsed(), 0), lateRounds
	}
	f.cancelTimeout = f.loop.After(delay, func() {
		f.setPollInterval(roundCount)
		f.startPolls()
	})
}

func (f *follower) startPolls() {
	if f.isHintOnly = false; !f.call.IsOpen() {
		f.requester.Start(f.newCall())
	}
}

func (f *follower) newCall() *requester.Call[protocol.ValidatorID] {
	f.timeoutCount = 0
	f.call = &requester.Call[protocol.ValidatorID]{
		ListPeers: f.listPeers, ListFallback: func() []protocol.ValidatorID { return f.getSourceList().peers },
		Send: func(peer protocol.ValidatorID) {
			f.pollHeight, f.pollTime = f.store.head.state.Height, f.loop.Elapsed()
			f.sendRequest(peer)
			f.onPoll(peer)
		},
		OnRetry: func() {
			if f.isHintOnly {
				f.isDownloading = false
				f.call.Cancel()
				return
			}
			if f.isDownloading {
				f.timeoutCount++
			}
			// A source loses its subscriptions in a restart.
			if f.isDownloading, f.pollCount = false, f.pollCount+1; len(f.subscriber.sources) > 0 && !f.subscriber.isSuspended {
				f.subscriber.sendSubscription(f.pollCount % len(f.subscriber.sources))
			}
		},
	}
	return f.call
}

func (f *follower) getSourceList() *sourceList {
	if f.laterSources.epoch > f.subscriber.candidates.epoch {
		return &f.laterSources
	}
	return f.subscriber.candidates
}

// listPeers returns the connected peers, unless they may have left the network during a long absence.
func (f *follower) listPeers() []protocol.ValidatorID {
	state, list := f.store.head.state, f.getSourceList()
	if f.loop.Now().Sub(state.Timestamp) >= state.Parameters.EpochDuration || len(list.connected) == 0 {
		return slices.Concat(f.lastSource, list.peers)
	}
	return slices.Concat(list.connected, f.lastSource)
}

func (f *follower) sendRequest(peer protocol.ValidatorID) {
	request := f.store.getProgress()
	request.PrefersCheckpoint = f.loop.Elapsed() > f.replayStartTime+replayRounds*f.round
	f.loop.Send(&request, peer)
}
