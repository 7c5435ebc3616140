package rootnode

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Intervals of the follower, in units of Parameters.RootInterval.
const (
	// silenceRounds without a block start the polling of other peers, one in each round.
	silenceRounds = 2
	// staleRounds is the age at which an arriving block is late, and the interval of the polls that
	// late blocks cause.
	staleRounds = 4
	// checkpointRounds is the polling interval while any response may be a whole checkpoint.
	checkpointRounds = 4
)

// renewalBlocks is the interval of subscription renewals.
const renewalBlocks = subscriptionBlocks / 2

// follower decides whom to ask for final blocks. It trusts no claim: a peer becomes the source only
// by being the first to deliver proved data, and other peers are polled in turn for as long as blocks
// are missing or late. So one honest peer is enough.
type follower struct {
	loop  host.Host
	self  protocol.ValidatorID
	store *store
	round time.Duration

	candidates    *sourceList
	pollIndex     int
	pollHeight    protocol.RootHeight    // The head's height at the last pollNextPeer.
	sources       []protocol.ValidatorID // Empty while consensus delivers the blocks.
	renewalHeight protocol.RootHeight

	cancelTimeout               func()
	nextHintTime, nextStaleTime time.Duration
}

func newFollower(loop host.Host, self protocol.ValidatorID, store *store) *follower {
	return &follower{loop: loop, self: self, store: store, round: store.head.state.Parameters.RootInterval, cancelTimeout: func() {}}
}

// observeConsensusBlock notes a block that this validator finalized itself.
func (f *follower) observeConsensusBlock() {
	f.setSources(nil)
	f.observeProgress()
}

// observeDelivery notes that peer was the first to deliver some data.
func (f *follower) observeDelivery(peer protocol.ValidatorID, hasMore bool) {
	if hasMore {
		f.sendRequest(false, peer)
		f.checkFreshness()
		return
	}
	if f.store.head.state.Assignment.Root.HasMember(peer) {
		f.setSources([]protocol.ValidatorID{peer})
	}
	f.observeProgress()
}

// observeLagHint polls a peer that seems to be ahead, at most once per round.
func (f *follower) observeLagHint(peer protocol.ValidatorID) {
	if now := f.loop.Elapsed(); now >= f.nextHintTime {
		f.nextHintTime = now + f.getPollInterval(1)
		f.sendRequest(false, peer)
	}
}

// observeProgress maintains the subscription at start and after each new head.
func (f *follower) observeProgress() {
	state := f.store.head.state
	isNewEpoch := f.candidates == nil || f.candidates.epoch != state.Epoch
	if isNewEpoch {
		f.candidates = newSourceList(state, f.self)
	}
	if (isNewEpoch || len(f.sources) == 0) && !state.Assignment.Root.HasMember(f.self) {
		f.setSources(f.candidates.getPreferred(initialSourceCount))
	}
	if len(f.sources) > 0 && state.Height >= f.renewalHeight {
		f.renewSubscription()
	}
	f.checkFreshness()
}

// checkFreshness polls another peer if the head is late, so that a source cannot hold this validator
// back by delivering slowly.
func (f *follower) checkFreshness() {
	state := f.store.head.state
	isStale := f.loop.Now().Sub(state.Timestamp) > staleRounds*f.round || f.store.transitions.getCount() < state.Epoch
	if now := f.loop.Elapsed(); isStale && now >= f.nextStaleTime {
		f.nextStaleTime = now + staleRounds*f.round
		f.pollNextPeer()
	} else if !isStale && state.Height >= f.pollHeight+renewalBlocks {
		f.pollIndex = 0 // The source works, so the next poll may start at the connected peers again.
	}
	f.restartTimeout()
}

// renewSubscription also polls one standby peer, which replaces a source that is steadily slower
// than it, whatever the local clock says.
func (f *follower) renewSubscription() {
	f.renewalHeight = f.store.head.state.Height + renewalBlocks
	f.sendRequest(true, f.sources...)
	standby := slices.DeleteFunc(f.candidates.getPreferred(standbyCount), f.isSource)
	if len(standby) > 0 {
		f.sendRequest(false, standby[f.loop.Random().IntN(len(standby))])
	}
}

func (f *follower) isSource(peer protocol.ValidatorID) bool { return slices.Contains(f.sources, peer) }

// setSources unsubscribes from the former sources, and makes a subscription at new ones due.
func (f *follower) setSources(sources []protocol.ValidatorID) {
	for _, peer := range sources {
		if !f.isSource(peer) {
			f.renewalHeight = 0
		}
	}
	for _, peer := range f.sources {
		if !slices.Contains(sources, peer) {
			f.loop.Send(&Unsubscribe{}, peer)
		}
	}
	f.sources = sources
}

func (f *follower) restartTimeout() {
	f.cancelTimeout()
	f.cancelTimeout = f.loop.After(f.getPollInterval(silenceRounds), f.handleTimeout)
}

// handleTimeout asks another peer before the source, so that a source which answers requests but
// pushes nothing is replaced.
func (f *follower) handleTimeout() {
	f.pollNextPeer()
	f.cancelTimeout = f.loop.After(f.getPollInterval(1), func() {
		f.sendRequest(true, f.sources...)
		f.handleTimeout()
	})
}

func (f *follower) getPollInterval(roundCount time.Duration) time.Duration {
	if f.store.transitions.getCount() > f.store.head.state.Epoch {
		return checkpointRounds * f.round
	}
	return roundCount * f.round
}

// pollNextPeer polls the next candidate that is not a source.
func (f *follower) pollNextPeer() {
	f.pollHeight = f.store.head.state.Height
	for range f.candidates.peers {
		peer := f.candidates.peers[f.pollIndex%len(f.candidates.peers)]
		f.pollIndex++
		if !f.isSource(peer) {
			f.sendRequest(false, peer)
			return
		}
	}
}

func (f *follower) sendRequest(subscribe bool, peers ...protocol.ValidatorID) {
	request := f.store.getProgress()
	request.Subscribe = subscribe
	f.loop.Send(&request, peers...)
}
