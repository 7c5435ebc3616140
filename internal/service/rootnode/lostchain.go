package rootnode

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// divergence is evidence that the network has replaced a head after a revert. It stops nothing, because a faulty peer can
// replay a lost chain whose clocks were ahead, and it lapses once the validator applies a block.
type divergence struct {
	head        protocol.Hash
	description string
}

// AncestorFinder is ancestry.Service.FindAncestor. It calls done on Config.Loop.
type AncestorFinder func(state *rootchain.State, height protocol.RootHeight, source protocol.ValidatorID, done func(hash protocol.Hash, isFound bool))

// isOfEarlierChain reports whether header would follow head, but is not newer. Timestamps rise with heights and epochs in one chain.
func isOfEarlierChain(header *protocol.RootHeader, head *rootchain.State) bool {
	closesEpoch := header.Epoch >= head.Epoch && header.Kind == protocol.RootClosing
	return (header.Height > head.Height || closesEpoch) && header.Timestamp <= head.Timestamp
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

// discardLostEvidence forgets the later positions that are no newer than the head, so that no restart waits for a lost chain.
func (t *proofTracker) discardLostEvidence() {
	head := t.store.head.state
	if t.laterTimestamp <= head.Timestamp {
		t.follower.laterSources = sourceList{}
	}
	if t.laterProof != nil && t.laterProof.Header.Timestamp <= head.Timestamp {
		t.laterProof = nil
	}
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
	t.reportLaterChain(header)
	return nil
}

// reportLaterChain takes a final header that is newer than the head, and no descendant of it.
func (t *proofTracker) reportLaterChain(header *protocol.RootHeader) {
	t.reportDivergence("the final block at height %d of epoch %d is of another chain", header.Height, header.Epoch)
}

func (t *proofTracker) reportDivergence(format string, arguments ...any) {
	head := t.store.head.state
	t.divergence = divergence{head.BlockHash, fmt.Sprintf("a descendant of its height %d, but %s; if the other validators are ready, "+
		"move data_directory aside, because it may be the only record of lost payments, and start again", head.Height, fmt.Sprintf(format, arguments...))}
}

// describeDivergence returns "" unless there is evidence against the current head.
func (t *proofTracker) describeDivergence() string {
	if t.divergence.head != t.store.head.state.BlockHash {
		return ""
	}
	return t.divergence.description
}
