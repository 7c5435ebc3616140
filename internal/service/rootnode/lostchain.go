package rootnode

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// ErrLostChain stops a validator whose final blocks a reverted root quorum has replaced. Its certificates would verify
// in the live chain's epoch of the same number, and halt that chain.
var ErrLostChain = errors.New("data_directory holds a root chain that the network has replaced after a revert")

// isOfEarlierChain takes a header above head. Timestamps rise with heights and epochs in one chain.
func isOfEarlierChain(header *protocol.RootHeader, head *rootchain.State) bool {
	return header.Height > head.Height && header.Timestamp <= head.Timestamp
}

// isOfLaterChain reports whether header is newer than head, but cannot be its descendant.
func isOfLaterChain(header *protocol.RootHeader, head *rootchain.State) bool {
	return header.Timestamp > head.Timestamp && (header.Height <= head.Height || header.Epoch < head.Epoch)
}

// sendLiveProof shows the head of a running chain to a peer that claims a head which that chain cannot have reached.
func (t *proofTracker) sendLiveProof(peer protocol.ValidatorID, request *SyncRequest) {
	head := t.store.head
	isAhead := request.Height > head.state.Height+protocol.RootRunLength || request.Epoch > head.state.Epoch && request.Height <= head.state.Height
	if isAhead && head.block != nil && t.engine.IsCaughtUp() && !t.guard.IsStalled() {
		t.loop.Send(&proofResponse{*head.block.Proof}, peer)
	}
}

// stopOnLaterChain takes a proof for which isOfLaterChain holds. It trusts only the committees of the retained epochs.
func (t *proofTracker) stopOnLaterChain(proof *protocol.RootProof) error {
	openings, header := append(slices.Clone(t.store.previous), t.store.opening), &proof.Header
	index := slices.IndexFunc(openings, func(opening finalState) bool { return opening.state != nil && opening.state.Epoch == header.Epoch })
	if index < 0 {
		return nil
	}
	if err := proof.Verify(t.bls, openings[index].state.Network, openings[index].state.Assignment.Root); err != nil {
		return fmt.Errorf("proof of root height %d: %w", header.Height, err)
	}
	t.loop.Fail(fmt.Errorf("%w: it ends at height %d of epoch %d, but height %d of epoch %d is newer; move it aside, because it may be the only record of the lost payments, and start again",
		ErrLostChain, t.store.head.state.Height, t.store.head.state.Epoch, header.Height, header.Epoch))
	return nil
}
