package rootnode

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

// runningProbeInterval keeps unregistered peers from taking the root loop's time while the chain runs.
const runningProbeInterval = 5 * time.Millisecond

// proofTracker implements restart.Chain. It exchanges the proofs of later blocks while the root is halted (S6).
type proofTracker struct {
	loop     host.Host
	self     protocol.ValidatorID
	bls      crypto.BLS
	store    *store
	engine   *rootengine.Engine
	guard    *restart.Guard
	follower *follower
	copies   *copyTracker

	laterProof     *protocol.RootProof // The highest that has arrived without its block, or nil.
	laterTimestamp protocol.Timestamp  // Of the state behind follower.laterSources.
	laterClosing   *protocol.RootProof // Of the block that has opened the epoch of that state, or nil.
	// subscribers holds the positions of the peers that have asked during this halt, and may rely on the answer.
	subscribers map[protocol.ValidatorID]simplex.Position
	divergence  divergence
	// failedProofs limits the pairing checks of verifyOtherOpening.
	failedProofs bounded.CostLimiter[protocol.ValidatorID]
}

func (t *proofTracker) GetHead() *rootchain.State           { return t.store.head.state }
func (t *proofTracker) GetHeadPosition() simplex.Position   { return t.store.getHeadPosition() }
func (t *proofTracker) GetOpening() *rootchain.State        { return t.store.opening.state }
func (t *proofTracker) SyncFinalBlocks() bool               { return checkDisk(t.loop, t.store.blocks.Sync()) }
func (t *proofTracker) ReportLag(peer protocol.ValidatorID) { t.follower.observeLagHint(peer) }

func (t *proofTracker) GetBlockPosition() simplex.Position {
	if block := t.store.head.block; block != nil {
		return simplex.Position{Epoch: block.Proof.Header.Epoch, View: block.Proof.Header.View}
	}
	return simplex.Position{}
}

func (t *proofTracker) ListRelays() []protocol.ValidatorID {
	return listConnectedRelays(t.store.head.state.Assignment, t.self)
}

// GetProvedPosition also counts the epochs of which this validator has only the transitions or a lookup.
func (t *proofTracker) GetProvedPosition() simplex.Position {
	position := simplex.Position{Epoch: max(t.store.transitions.getCount(), t.follower.laterSources.epoch)}
	if proof := t.laterProof; proof != nil {
		return position.Max(simplex.Position{Epoch: proof.Header.Epoch, View: proof.Header.View})
	}
	return position
}

func (t *proofTracker) SubscribePeer(peer protocol.ValidatorID, position simplex.Position) {
	if !host.IsUnregistered(peer) && position.IsBefore(t.engine.GetNotarizedPosition()) {
		t.engine.SendCertificates(peer)
	}
	if !t.sendLaterProof(peer, position) && t.guard.IsHalted() {
		t.subscribers[peer] = position
	}
}

// notifySubscribers runs after a peer has delivered later data.
func (t *proofTracker) notifySubscribers() {
	for _, peer := range slices.Sorted(maps.Keys(t.subscribers)) {
		if t.sendLaterProof(peer, t.subscribers[peer]) {
			delete(t.subscribers, peer)
		}
	}
}

func (t *proofTracker) sendLaterProof(peer protocol.ValidatorID, position simplex.Position) (isSent bool) {
	proof := t.findNewestProof(position.Epoch)
	if isSent = proof != nil && (position.View < proof.Header.View || proof.Header.Kind == protocol.RootClosing); isSent {
		t.loop.Send(&proofResponse{*proof}, peer)
	}
	return isSent
}

// findNewestProof returns nil unless this validator has a proof of epoch.
func (t *proofTracker) findNewestProof(epoch protocol.Epoch) (newest *protocol.RootProof) {
	if block := t.store.head.block; block != nil {
		newest = block.Proof
	}
	if t.laterProof != nil && t.laterProof.Header.Height > t.store.head.state.Height {
		newest = t.laterProof
	}
	if t.laterClosing != nil && t.laterClosing.Header.Epoch == epoch {
		newest = t.laterClosing
	}
	if closing := t.store.transitions.readProof(epoch); closing != nil {
		newest = closing
	}
	if newest != nil && newest.Header.Epoch != epoch {
		return nil
	}
	return newest
}

// applyClosingProof passes a known proof of the end of the head's epoch to consensus. A block is announced before it is durable, so
// the members may hold it only as notarized. They cannot finalize it again, because no head poll ends while a later epoch is known.
func (t *proofTracker) applyClosingProof() {
	if !t.guard.IsStalled() {
		return
	}
	head := t.store.head.state
	proof := t.findNewestProof(head.Epoch)
	if proof == nil || proof.Header.Kind != protocol.RootClosing || proof.Header.Opening != head.Opening || isOfEarlierChain(&proof.Header, head) {
		return
	}
	if err := t.engine.ImportFinalization(proof); err != nil {
		t.loop.Logger().Warn("the proof of a closing block is invalid", "height", proof.Header.Height, "error", err)
	}
}

// handleProofRequest also asks a peer of a later epoch for its proof. That peer may not know this validator's key, and then sends nothing else.
func (t *proofTracker) handleProofRequest(from protocol.ValidatorID, request *proofRequest) error {
	if proof := t.findNewestProof(request.Epoch); proof != nil {
		t.loop.Send(&proofResponse{*proof}, from)
	} else if request.Epoch > t.store.head.state.Epoch && t.guard.IsHalted() {
		t.ReportPeer(from)
	}
	return nil
}

// handleProofResponse verifies nothing while this validator follows a running chain, and has exactly its transitions.
func (t *proofTracker) handleProofResponse(from protocol.ValidatorID, response *proofResponse) error {
	state, header := t.store.head.state, &response.Header
	if !t.guard.IsHalted() && t.store.transitions.getCount() == state.Epoch {
		return nil
	}
	if t.store.conflictsWith(header) {
		return t.checkLaterChain(from, &response.RootProof)
	}
	if !t.guard.IsHalted() || header.Epoch != state.Epoch || header.Height <= state.Height || isOfEarlierChain(header, state) ||
		t.laterProof != nil && header.Height <= t.laterProof.Header.Height {
		return nil
	}
	if err := response.Verify(t.bls, state.Network, state.Assignment.Root); err != nil {
		return fmt.Errorf("proof of root height %d: %w", header.Height, err)
	}
	t.laterProof = &response.RootProof
	t.engine.CheckSigners(state.Assignment.Root, t.laterProof)
	t.notifySubscribers()
	t.follower.observeLagHint(from)
	return nil
}

// ReportPeer asks peer for a later proof, and for blocks unless this validator is already fetching some. An outbound-only
// holder of a later epoch has other collectors, but it renews its lease at its relays.
func (t *proofTracker) ReportPeer(peer protocol.ValidatorID) {
	if !t.guard.LacksBlocks() {
		t.loop.Send(&proofRequest{t.store.head.state.Epoch}, peer)
	}
	if !t.engine.IsCaughtUp() && !t.follower.isFetching() {
		t.follower.sendRequest(peer)
	}
}

// buildProbes returns the argument of Config.OnProbes. After a revert, the registries of a holder and of the restarting quorum
// can differ in any entry, so no proof or block depends on its sender's key. The chain may run without that quorum, so proofs
// are always served. Blocks cost more to verify, so they are requested only while a later one is known and no peer delivers it.
func (t *proofTracker) buildProbes() *host.Probes {
	probes := &host.Probes{
		Requests:   []host.Message{&proofRequest{t.store.head.state.Epoch}},
		ProofKinds: []host.Kind{kindProofRequest, kindProofResponse, restart.KindHeadQuery},
	}
	if t.guard.IsHalted() {
		probes.DownloadKinds = append(ancestry.ListKinds(), kindSyncRequest, kindSyncResponse)
	} else {
		probes.MessageInterval = runningProbeInterval
	}
	if t.guard.LacksBlocks() && t.guard.IsStalled() {
		probes.Requests = append(probes.Requests, new(t.store.getProgress()))
	}
	return probes
}
