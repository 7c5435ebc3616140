package rootnode

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// ErrLostChain stops a validator whose final blocks a reverted root quorum has replaced. Its certificates would verify
// in the live chain's epoch of the same number, and halt that chain.
var ErrLostChain = errors.New("data_directory holds a root chain that the network has replaced after a revert")

// lostChainTimeout is the time in which a validator that has seen a newer block of another chain can show that its own is live.
// A reverted clock or a faulty leader can make a lost block the newer one.
const lostChainTimeout = 10 * time.Second

// AncestorFinder is ancestry.Service.FindAncestor. It calls done on Config.Loop.
type AncestorFinder func(state *rootchain.State, height protocol.RootHeight, source protocol.ValidatorID, done func(hash protocol.Hash, isFound bool))

// isOfEarlierChain takes a header above head. Timestamps rise with heights and epochs in one chain.
func isOfEarlierChain(header *protocol.RootHeader, head *rootchain.State) bool {
	return header.Height > head.Height && header.Timestamp <= head.Timestamp
}

// isOfLaterChain reports whether header is newer than head, but cannot be its descendant.
func isOfLaterChain(header *protocol.RootHeader, head *rootchain.State) bool {
	hasOtherParent := header.Height == head.Height+1 && header.Parent != head.BlockHash
	return header.Timestamp > head.Timestamp && (header.Height <= head.Height || header.Epoch < head.Epoch || hasOtherParent)
}

// findLaterChainProof returns the first proof in response for which isOfLaterChain holds, or nil. It verifies nothing.
func findLaterChainProof(response *SyncResponse, head *rootchain.State) *protocol.RootProof {
	var proofs []*protocol.RootProof
	for _, transition := range response.Transitions {
		proofs = append(proofs, &transition.Proof)
	}
	if response.Checkpoint != nil {
		proofs = append(proofs, response.Checkpoint.Block.Proof)
	}
	for _, block := range response.Blocks {
		proofs = append(proofs, block.Proof)
	}
	if index := slices.IndexFunc(proofs, func(proof *protocol.RootProof) bool { return isOfLaterChain(&proof.Header, head) }); index >= 0 {
		return proofs[index]
	}
	return nil
}

// sendLiveProof shows the head of a running chain to a peer that claims a head which that chain cannot have reached.
func (t *proofTracker) sendLiveProof(peer protocol.ValidatorID, request *SyncRequest) {
	head := t.store.head
	isAhead := request.Height > head.state.Height+protocol.RootRunLength || request.Epoch > head.state.Epoch && request.Height <= head.state.Height
	if isAhead && head.block != nil && t.engine.IsCaughtUp() && !t.guard.IsStalled() {
		t.loop.Send(&proofResponse{*head.block.Proof}, peer)
	}
}

// checkLaterChain takes a proof for which isOfLaterChain holds. It trusts only the committees of the retained epochs.
func (t *proofTracker) checkLaterChain(from protocol.ValidatorID, proof *protocol.RootProof) error {
	openings, header, head := append(slices.Clone(t.store.previous), t.store.opening), &proof.Header, t.store.head.state
	index := slices.IndexFunc(openings, func(opening finalState) bool { return opening.state != nil && opening.state.Epoch == header.Epoch })
	if index < 0 {
		if header.Epoch > head.Epoch { // That chain has closed the head's epoch at a height that is not above the head's.
			t.loop.Send(&proofRequest{head.Epoch}, from)
		}
		return nil
	}
	if err := proof.Verify(t.bls, openings[index].state.Network, openings[index].state.Assignment.Root); err != nil {
		return fmt.Errorf("proof of root height %d: %w", header.Height, err)
	}
	t.stopOnLaterChain(head, header)
	return nil
}

// stopOnLaterChain takes a final header that is newer than head, and no descendant of it. The validator stops unless it applies
// a block within lostChainTimeout.
func (t *proofTracker) stopOnLaterChain(head *rootchain.State, header *protocol.RootHeader) {
	if t.isStopScheduled {
		return
	}
	t.isStopScheduled = true
	t.loop.After(lostChainTimeout, func() {
		if t.isStopScheduled = false; t.store.head.state.Height == head.Height {
			t.loop.Fail(fmt.Errorf("%w: it ends at height %d of epoch %d, but height %d of epoch %d is newer; move it aside, because it may be the only record of the lost payments, and start again",
				ErrLostChain, head.Height, head.Epoch, header.Height, header.Epoch))
		}
	})
}
