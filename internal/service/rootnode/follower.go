package rootnode

import (
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Intervals of the follower, in units of Parameters.RootInterval.
const (
	// silenceRounds without a block start the polling of other peers, one in each round.
	silenceRounds = 2
	// slowResponseRounds is the age at which an arriving block is late, and the polling interval while responses may
	// take long: blocks are late, any response may be a whole checkpoint, or the last one was overtaken. More polls
	// would only put more copies on a slow link.
	slowResponseRounds = 4
)

// pollsPerHandshake is the number of polls of which one goes to a peer without an open connection. While the
// root stalls, all validators poll, and their handshakes would slow its members down further.
const pollsPerHandshake = 4

// follower decides whom to ask for final blocks. It trusts no claim: a peer becomes the first source
// by being the first to deliver proved data, and other peers are polled in turn for as long as blocks
// are missing or late. So one honest peer is enough.
type follower struct {
	loop  host.Host
	self  protocol.ValidatorID
	store *store
	round time.Duration
	// onWalk receives each peer that pollNextPeer takes from the list of all validators.
	onWalk func(protocol.ValidatorID)

	subscriber           *subscriber
	laterSources         sourceList // From Node.ObserveLaterEpoch.
	pollIndex, walkIndex int
	pollHeight           protocol.RootHeight // The head's height at the last pollNextPeer.

	cancelTimeout               func()
	nextHintTime, nextStaleTime time.Duration
	fetchEndTime                time.Duration // slowResponseRounds after the last incomplete delivery.
	wasResponseRedundant        bool
}

func newFollower(loop host.Host, self protocol.ValidatorID, store *store) *follower {
	return &follower{loop: loop, self: self, store: store, subscriber: &subscriber{loop: loop}, round: store.head.state.Parameters.RootInterval, cancelTimeout: func() {}}
}

// observeConsensusBlock notes a block that this validator finalized itself.
func (f *follower) observeConsensusBlock() {
	f.subscriber.cancelSubscriptions()
	f.observeProgress()
}

// observeDelivery notes that peer was the first to deliver some data.
func (f *follower) observeDelivery(peer protocol.ValidatorID, hasMore bool) {
	if hasMore {
		f.fetchEndTime = f.loop.Elapsed() + slowResponseRounds*f.round
		f.sendRequest(peer)
		f.checkFreshness()
		return
	}
	f.subscriber.updateCandidates(f.store.head.state, f.self)
	if f.store.head.state.Assignment.Root.HasMember(peer) {
		f.subscriber.promoteSource(peer)
	}
	f.observeProgress()
}

// isFetching reports whether a peer is delivering more data, or a checkpoint is due.
func (f *follower) isFetching() bool {
	return f.loop.Elapsed() < f.fetchEndTime || f.store.transitions.getCount() > f.store.head.state.Epoch
}

// observeLagHint polls a peer that seems to be ahead, at most once per round.
func (f *follower) observeLagHint(peer protocol.ValidatorID) {
	if now := f.loop.Elapsed(); now >= f.nextHintTime {
		f.nextHintTime = now + f.getPollInterval(1)
		f.sendRequest(peer)
	}
}

// observeProgress maintains the subscription at start and after each new head.
func (f *follower) observeProgress() {
	state := f.store.head.state
	f.subscriber.updateCandidates(state, f.self)
	if len(f.subscriber.sources) > 0 || !state.Assignment.Root.HasMember(f.self) {
		if f.subscriber.maintainSubscriptions(state.Height) {
			// A standby peer replaces sources that are all steadily slower than it, whatever the local clock says.
			f.sendRequest(f.subscriber.drawStandby())
		}
	}
	f.checkFreshness()
}

// checkFreshness polls another peer if the head is late, so that a source cannot hold this validator
// back by delivering slowly.
func (f *follower) checkFreshness() {
	state := f.store.head.state
	isStale := f.loop.Now().Sub(state.Timestamp) > slowResponseRounds*f.round || f.store.transitions.getCount() < state.Epoch
	if now := f.loop.Elapsed(); isStale && now >= f.nextStaleTime {
		f.nextStaleTime = now + slowResponseRounds*f.round
		f.pollNextPeer()
	} else if !isStale && state.Height >= f.pollHeight+renewalBlocks {
		f.pollIndex, f.wasResponseRedundant = 0, false
	}
	f.restartTimeout()
}

func (f *follower) restartTimeout() {
	f.cancelTimeout()
	f.cancelTimeout = f.loop.After(f.getPollInterval(silenceRounds), f.handleTimeout)
}

// handleTimeout also renews one subscription, which its source loses in a restart.
func (f *follower) handleTimeout() {
	f.pollNextPeer()
	if count := len(f.subscriber.sources); count > 0 {
		f.subscriber.sendSubscription(f.pollIndex % count)
	}
	f.cancelTimeout = f.loop.After(f.getPollInterval(1), f.handleTimeout)
}

func (f *follower) getPollInterval(roundCount time.Duration) time.Duration {
	if f.wasResponseRedundant || f.store.transitions.getCount() > f.store.head.state.Epoch {
		return slowResponseRounds * f.round
	}
	return roundCount * f.round
}

func (f *follower) pollNextPeer() {
	f.pollHeight = f.store.head.state.Height
	f.pollIndex++
	list := f.subscriber.candidates
	if f.laterSources.epoch > list.epoch {
		list = &f.laterSources
	}
	switch {
	case len(list.connected) > 0 && f.pollIndex%pollsPerHandshake != 0 && f.hasRecentHead():
		// The last ones come first, because the first ones have just failed to push.
		f.sendRequest(list.connected[len(list.connected)-1-(f.pollIndex-1)%len(list.connected)])
	case len(list.peers) > 0:
		peer := list.peers[f.walkIndex%len(list.peers)]
		f.sendRequest(peer)
		f.onWalk(peer)
		f.walkIndex++
	}
}

// hasRecentHead is false after a long absence, when the connected peers may have left the network.
func (f *follower) hasRecentHead() bool {
	state := f.store.head.state
	return f.loop.Now().Sub(state.Timestamp) < state.Parameters.EpochDuration
}

func (f *follower) sendRequest(peer protocol.ValidatorID) {
	request := f.store.getProgress()
	f.loop.Send(&request, peer)
}
