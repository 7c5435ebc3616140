package rootnode

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

const collectorConnectionGroup = "head collectors"

// headTracker holds the latest position that this validator knows of, and exchanges the proofs of later ones while the
// root is halted (S6). All roles of the head poll share it.
type headTracker struct {
	loop     host.Host
	signer   *voting.Signer
	store    *store
	engine   *rootengine.Engine
	marker   *epochMarker
	follower *follower
	// isNewNetwork, peerAddress and isPeerConnected are from Config.
	isNewNetwork    bool
	peerAddress     string
	isPeerConnected func(protocol.ValidatorID) bool

	collectors []protocol.ValidatorID // Of the head's epoch.
	startTime  time.Duration          // Of Node.Start, or of the latest clock gap.
	headTime   time.Duration          // When the head last changed.
	// queryEnd is answerTimeout after a collector's latest query, and alertEnd is dialTimeout after the latest headAlert.
	queryEnd, alertEnd time.Duration
	laterProof         *protocol.RootProof // The highest that has arrived without its block, or nil.
	// subscribers holds the positions of the peers that have asked during this halt, and may rely on the answer.
	subscribers map[protocol.ValidatorID]simplex.Position
}

func (t *headTracker) getRound() time.Duration { return t.store.head.state.Parameters.RootInterval }

// getRetryInterval returns the interval at which requests and queries are repeated.
func (t *headTracker) getRetryInterval() time.Duration {
	return t.store.head.state.Parameters.RootTimeout / 2
}

// isFirstStart trusts no file, because a snapshot can be from before the first block.
func (t *headTracker) isFirstStart() bool {
	return t.isNewNetwork && t.getKnownPosition() == simplex.Position{}
}

func (t *headTracker) isStalled() bool {
	return t.loop.Elapsed()-t.headTime > t.store.head.state.Parameters.RootTimeout
}

// isHalted is false while this validator follows a running chain.
func (t *headTracker) isHalted() bool { return !t.engine.IsCaughtUp() || t.isStalled() }

func (t *headTracker) isConnected(peer protocol.ValidatorID) bool {
	return peer == t.signer.ID() || t.isPeerConnected != nil && t.isPeerConnected(peer)
}

func (t *headTracker) listAllCollectors() []protocol.ValidatorID {
	if spare := getSpareCollector(t.store.opening.state, t.loop.Now()); !slices.Contains(t.collectors, spare) {
		return append(slices.Clone(t.collectors), spare)
	}
	return t.collectors
}

func (t *headTracker) isCollector(id protocol.ValidatorID) bool {
	return slices.Contains(t.listAllCollectors(), id)
}

// getKnownPosition also counts the epochs of which this validator has only the transitions, its marker, a lookup or a proof.
func (t *headTracker) getKnownPosition() simplex.Position {
	bounds := []simplex.Position{t.marker.Final, {Epoch: t.store.transitions.getCount()}, {Epoch: t.follower.laterSources.epoch}}
	if proof := t.laterProof; proof != nil {
		bounds = append(bounds, simplex.Position{Epoch: proof.Header.Epoch, View: proof.Header.View})
	}
	position := t.engine.GetNotarizedPosition()
	for _, bound := range bounds {
		if position.IsBefore(bound) {
			position = bound
		}
	}
	return position
}

// lacksBlocks reports whether this validator knows of a block that it does not hold.
func (t *headTracker) lacksBlocks() bool {
	return t.engine.GetNotarizedPosition() != t.getKnownPosition()
}

func (t *headTracker) observeHead() {
	if t.headTime = t.loop.Elapsed(); t.engine.IsCaughtUp() {
		clear(t.subscribers)
	}
}

// updateConnections dials the collectors of a stalled root if they cannot dial this validator. A registered address
// may be unreachable too, so after a long stall every validator does.
func (t *headTracker) updateConnections() {
	registry, self := t.store.head.state.Validators, t.signer.ID()
	isDialable := int(self) < len(registry) && registry[self].PeerAddress != "" && (t.peerAddress == "" || t.peerAddress == registry[self].PeerAddress)
	var collectors []protocol.ValidatorID
	if t.isStalled() && (!isDialable || t.loop.Elapsed()-t.headTime > answerTimeout) || t.loop.Elapsed() < t.alertEnd {
		collectors = t.listAllCollectors()
	}
	t.loop.KeepConnected(collectorConnectionGroup, collectors)
}

// subscribePeer sends peer the evidence of a block after position, now or once it arrives.
func (t *headTracker) subscribePeer(peer protocol.ValidatorID, position simplex.Position) {
	if position.IsBefore(t.engine.GetNotarizedPosition()) {
		t.engine.SendCertificates(peer)
	}
	if !t.sendLaterProof(peer, position) && t.isHalted() {
		t.subscribers[peer] = position
	}
}

// notifySubscribers runs after a peer has delivered later data.
func (t *headTracker) notifySubscribers() {
	for _, peer := range slices.Sorted(maps.Keys(t.subscribers)) {
		if t.sendLaterProof(peer, t.subscribers[peer]) {
			delete(t.subscribers, peer)
		}
	}
}

func (t *headTracker) sendLaterProof(peer protocol.ValidatorID, position simplex.Position) (isSent bool) {
	proof := t.findNewestProof(position.Epoch)
	if isSent = proof != nil && (position.View < proof.Header.View || proof.Header.Kind == protocol.RootClosing); isSent {
		t.loop.Send(&proofResponse{*proof}, peer)
	}
	return isSent
}

// findNewestProof returns nil unless this validator has a proof of epoch.
func (t *headTracker) findNewestProof(epoch protocol.Epoch) (newest *protocol.RootProof) {
	if block := t.store.head.block; block != nil {
		newest = block.Proof
	}
	if t.laterProof != nil && t.laterProof.Header.Height > t.store.head.state.Height {
		newest = t.laterProof
	}
	if epoch < t.store.transitions.getCount() {
		if transition, err := t.store.transitions.readTransition(epoch); err == nil && transition != nil {
			newest = &transition.Proof
		}
	}
	if newest != nil && newest.Header.Epoch != epoch {
		return nil
	}
	return newest
}

func (t *headTracker) handleProofRequest(from protocol.ValidatorID, request *proofRequest) error {
	if proof := t.findNewestProof(request.Epoch); proof != nil {
		t.loop.Send(&proofResponse{*proof}, from)
	}
	return nil
}

// handleProofResponse verifies nothing while this validator follows a running chain.
func (t *headTracker) handleProofResponse(from protocol.ValidatorID, response *proofResponse) error {
	state, header := t.store.head.state, &response.Header
	if !t.engine.IsStarted() || !t.isHalted() {
		return nil
	}
	if isOfLaterChain(header, state) {
		return t.stopOnLaterChain(&response.RootProof)
	}
	if header.Epoch != state.Epoch || header.Height <= state.Height || isOfEarlierChain(header, state) ||
		t.laterProof != nil && header.Height <= t.laterProof.Header.Height {
		return nil
	}
	if err := response.Verify(t.signer.BLS(), state.Network, state.Assignment.Root); err != nil {
		return fmt.Errorf("proof of root height %d: %w", header.Height, err)
	}
	t.laterProof = &response.RootProof
	t.engine.CheckSigners(state.Assignment.Root, t.laterProof)
	t.notifySubscribers()
	t.follower.observeLagHint(from)
	return nil
}

func (t *headTracker) handleAlert(protocol.ValidatorID, *headAlert) error {
	t.alertEnd = t.loop.Elapsed() + dialTimeout
	return nil
}

// observeLease asks peer for a later proof, and for blocks unless this validator is already fetching some. An outbound-only
// holder of a later epoch has other collectors, but it renews its lease at its relays.
func (t *headTracker) observeLease(peer protocol.ValidatorID) {
	if registry := t.store.head.state.Validators; t.loop.Elapsed() < t.queryEnd && int(peer) < len(registry) && registry[peer].PeerAddress == "" {
		t.loop.Send(&headAlert{}, peer)
	}
	if !t.engine.IsStarted() || !t.isHalted() {
		return
	}
	if !t.lacksBlocks() {
		t.loop.Send(&proofRequest{t.store.head.state.Epoch}, peer)
	}
	if !t.engine.IsCaughtUp() && !t.follower.isFetching() {
		t.follower.sendRequest(peer)
	}
}

// listProbes returns the argument of Config.OnProbes, for the holders that a reverted registry lacks. Both responses carry
// their own proofs. Blocks cost more to verify, so they are requested only while a later one is known and no registered
// peer delivers it.
func (t *headTracker) listProbes() map[host.Kind]host.Message {
	if !t.isHalted() {
		return nil
	}
	probes := map[host.Kind]host.Message{kindProofResponse: &proofRequest{t.store.head.state.Epoch}}
	if t.lacksBlocks() && t.isStalled() {
		probes[kindSyncResponse] = new(t.store.getProgress())
	}
	return probes
}
