package rootnode

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// failedProofCost equals the transport's penalty for a forged certificate.
const failedProofCost = time.Minute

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
	hasOtherOpening := header.Epoch == head.Epoch && header.Opening != head.Opening
	return header.Timestamp > head.Timestamp && (header.Height <= head.Height || header.Epoch < head.Epoch || hasOtherParent || hasOtherOpening)
}

// replacesTransitions reports whether header is newer than the last stored transition, but not of its chain. It is false for the
// transitions that the head confirms.
func (s *store) replacesTransitions(header *protocol.RootHeader) bool {
	log, headEpoch := s.transitions, s.head.state.Epoch
	if log.last == nil || header.Timestamp <= log.last.Proof.Header.Timestamp || log.getCount() >= headEpoch && header.Epoch < headEpoch {
		return false
	}
	return header.Epoch < log.getCount() || header.Epoch == log.getCount() && header.Opening != log.getNextOpening()
}

// conflictsWith reports whether header is of a later chain than the head or the transitions.
func (s *store) conflictsWith(header *protocol.RootHeader) bool {
	return isOfLaterChain(header, s.head.state) || s.replacesTransitions(header)
}

// findLaterChainProof returns the first proof in response for which conflictsWith holds, or nil. It verifies nothing.
func (s *store) findLaterChainProof(response *SyncResponse) *protocol.RootProof {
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
	if index := slices.IndexFunc(proofs, func(proof *protocol.RootProof) bool { return s.conflictsWith(&proof.Header) }); index >= 0 {
		return proofs[index]
	}
	return nil
}

// discardLostEvidence forgets the later positions that are no newer than the head, so that no restart waits for a lost chain.
func (t *proofTracker) discardLostEvidence() {
	head := t.store.head.state
	if t.laterTimestamp <= head.Timestamp {
		t.follower.laterSources, t.laterClosing = sourceList{}, nil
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

// checkLaterChain takes a proof for which conflictsWith holds. The chains may have different committees after the epoch of
// their fork, so it asks the sender for earlier closing blocks until one is of that epoch.
func (t *proofTracker) checkLaterChain(from protocol.ValidatorID, proof *protocol.RootProof) error {
	header, head := &proof.Header, t.store.head.state
	conflictsWithHead := isOfLaterChain(header, head)
	if conflictsWithHead && header.Epoch > head.Epoch { // That chain has closed the head's epoch at a height that is not above the head's.
		t.loop.Send(&proofRequest{head.Epoch}, from)
		return nil
	}
	opening, committee := t.findEpoch(header.Epoch, conflictsWithHead)
	if committee == nil {
		return nil
	}
	if header.Opening != opening && header.Epoch > 0 {
		if !conflictsWithHead || !t.verifyOtherOpening(from, proof, committee) {
			t.loop.Send(&proofRequest{header.Epoch - 1}, from)
			return nil
		}
	} else if err := proof.Verify(t.bls, head.Network, committee); err != nil {
		return fmt.Errorf("proof of root height %d: %w", header.Height, err)
	}
	if conflictsWithHead {
		t.reportLaterChain(header, from)
		return nil
	}
	t.loop.Logger().Warn("discarding the epoch transitions of a lost chain", "first_epoch", header.Epoch)
	t.copies.excludeSource(t.store.transitionSource)
	checkDisk(t.loop, t.store.transitions.truncateLog(header.Epoch))
	return nil
}

// verifyOtherOpening reports whether committee has also signed proof, whose epoch another block has opened. An honest peer's
// proof can fail, so failedProofs replaces the transport's penalty.
func (t *proofTracker) verifyOtherOpening(from protocol.ValidatorID, proof *protocol.RootProof, committee *protocol.Committee) bool {
	now := t.loop.Elapsed()
	if t.failedProofs.IsExceeded(from, now) {
		return false
	}
	err := proof.Verify(t.bls, t.store.head.state.Network, committee)
	if err != nil {
		t.failedProofs.AddCost(from, failedProofCost, now)
	}
	return err == nil
}

// findEpoch returns a nil committee for an unknown epoch. Against its head, a validator trusts only the committees of the
// retained epochs, and those that it has followed since its start.
func (t *proofTracker) findEpoch(epoch protocol.Epoch, isAgainstHead bool) (opening protocol.Hash, committee *protocol.Committee) {
	for _, retained := range append(slices.Clone(t.store.previous), t.store.opening) {
		if isAgainstHead && retained.state != nil && retained.state.Epoch == epoch {
			return retained.state.Opening, retained.state.Assignment.Root
		}
	}
	if isAgainstHead && !t.copies.isEpochCopied(epoch) {
		return opening, nil
	}
	return t.store.transitions.findEpoch(epoch)
}

// reportLaterChain takes a final header that is newer than the head, and no descendant of it.
func (t *proofTracker) reportLaterChain(header *protocol.RootHeader, from protocol.ValidatorID) {
	t.reportDivergence("the final block at height %d of epoch %d is of another chain", header.Height, header.Epoch)
	if t.confirmCopy() {
		t.copies.checkOrigin(header, from)
	}
}

// confirmCopy ends the status of a copy once the head poll lets the validator vote on it, or a block from after the start or
// the return extends it.
// An older block can end the catch-up too, if it is of a lost chain that is longer than the live one. It returns false after Host.Fail.
func (t *proofTracker) confirmCopy() bool {
	isConfirmed := t.guard.GetPermission() == simplex.SignAll
	if t.engine.IsCaughtUp() {
		isConfirmed = t.store.head.state.Timestamp >= max(t.engine.GetEarliestTimestamp(), t.copies.contactTime)
	}
	return !isConfirmed || checkDisk(t.loop, t.copies.confirmChain())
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
