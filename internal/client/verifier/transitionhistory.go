package verifier

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/schedule"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// TransitionHistory supplies the verified transitions since the initial checkpoint. It follows the epochs again for those
// that the verifier has retired, accepts only those of the verifier's chain, and keeps about 4 KiB for each. It is safe for concurrent use.
type TransitionHistory struct {
	recent *Verifier
	bls    crypto.BLS
	past   atomic.Pointer[receipt.LightClient] // At the epoch of the last retired proof.

	mutex   sync.Mutex
	light   *receipt.LightClient // At the epoch after entries.
	entries []historyEntry       // From recent.initial.Epoch.
	keys    []crypto.BLSPublicKey
	indices map[crypto.BLSPublicKey]uint32 // In keys.
}

type historyEntry struct {
	proof      protocol.RootProof
	members    []protocol.ValidatorID
	keyIndices []uint32
}

// NewTransitionHistory returns an empty history of the chain of recent.
func NewTransitionHistory(recent *Verifier) *TransitionHistory {
	bls := crypto.NewBLS()
	return &TransitionHistory{recent: recent, bls: bls, light: receipt.NewLightClient(bls, recent.initial), indices: map[crypto.BLSPublicKey]uint32{}}
}

// VerifyHeader checks that proof.Header is final, by receipt.LightClient.VerifyPastHeader. node, which sent the proof, must
// also show its epoch. If the client started from the genesis, which assumes that no retired keys are compromised, the proof
// may have any age.
func (h *TransitionHistory) VerifyHeader(ctx context.Context, node *nodepool.Endpoint, proof *protocol.HeaderProof) error {
	err := h.recent.verifyFinality(ctx, node, proof, h.recent.light.VerifyPastHeader)
	if errors.Is(err, receipt.ErrRetiredEpoch) {
		if first := h.recent.initial.Epoch; first > 0 {
			return fmt.Errorf("%w; the checkpoint is of epoch %d, and older proofs need the genesis", err, first)
		}
		err = h.verifyRetiredHeader(ctx, node, proof)
	}
	if err == nil {
		err = h.recent.GetPresent().acceptRoot(ctx, node, &proof.Root.Header)
	}
	if err == nil {
		h.recent.light.ConfirmHeader(&proof.Root.Header)
	}
	return err
}

// VerifyAncestralHeader is VerifyHeader for a proof whose root committee is unknown. It ignores the certificate, because every
// ancestor of the live chain is final.
func (h *TransitionHistory) VerifyAncestralHeader(ctx context.Context, proof *protocol.HeaderProof) error {
	if err := proof.VerifyInclusion(); err != nil {
		return err
	}
	reference := proof.Root.Header.GetReference()
	err := h.recent.GetPresent().CheckRootBlock(ctx, reference)
	switch {
	case h.recent.nodes.Context.Err() != nil:
		return context.Cause(h.recent.nodes.Context)
	case errors.Is(err, protocol.ErrForked): // Nothing shows that the block has ever been final.
		return fmt.Errorf("%w: root block %s is not in the live chain", protocol.ErrInvalidProof, reference)
	case errors.Is(err, receipt.ErrBeyondHorizon):
		return fmt.Errorf("%w: %w", receipt.ErrRetiredEpoch, err)
	}
	return err
}

func (h *TransitionHistory) verifyRetiredHeader(ctx context.Context, node *nodepool.Endpoint, proof *protocol.HeaderProof) error {
	if !h.recent.isTipRecent(h.recent.maxAge) { // The tip shows whether the verifier's transitions are of the live chain.
		if err := h.recent.fetchTip(ctx, node); err != nil {
			return err
		}
	}
	past, checkpoint := h.past.Load(), h.recent.initial
	if checkpoint.Epoch = proof.Root.Header.Epoch; past == nil || past.GetEpoch() != checkpoint.Epoch {
		if checkpoint.Epoch > 0 {
			opening, err := h.FetchTransition(ctx, node, checkpoint.Epoch-1)
			if err != nil {
				return fmt.Errorf("%w to %d: %w", ErrFollowEpochs, checkpoint.Epoch, err)
			}
			checkpoint.Committee = opening.Next
		}
		past = receipt.NewLightClient(h.bls, checkpoint)
		h.past.Store(past)
	}
	err := past.VerifyPastHeader(proof)
	if err != nil {
		h.past.Store(nil) // The verifier may have left the chain of that committee.
	}
	return err
}

// FetchTransition returns the one that closes epoch.
func (h *TransitionHistory) FetchTransition(ctx context.Context, node *nodepool.Endpoint, epoch protocol.Epoch) (*protocol.EpochTransition, error) {
	if first := h.recent.initial.Epoch; epoch < first {
		return nil, fmt.Errorf("%w: epoch %d precedes the checkpoint's epoch %d", receipt.ErrRetiredEpoch, epoch, first)
	}
	err := h.recent.followEpochs(ctx, node, min(epoch, math.MaxUint64-1)+1)
	for err == nil {
		if transition := h.FindTransition(epoch); transition != nil {
			return transition, nil
		}
		err = h.recent.fetchTransitions(ctx, node, h, h.discardReplacedEntries(), math.MaxUint64)
	}
	return nil, err
}

// discardReplacedEntries empties the history if verifyBranch has replaced one of its transitions. It returns the epoch after entries.
func (h *TransitionHistory) discardReplacedEntries() protocol.Epoch {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if count := len(h.entries); count > 0 && !h.recent.light.HasTransition(&h.entries[count-1].proof.Header) {
		h.entries, h.light = nil, receipt.NewLightClient(h.bls, h.recent.initial)
	}
	return h.light.GetEpoch()
}

// ApplyTransition implements transitionApplier.
func (h *TransitionHistory) ApplyTransition(transition *protocol.EpochTransition) error {
	header := &transition.Proof.Header
	if header.Epoch >= h.recent.light.GetEpoch() || h.recent.light.FindTransition(header.Epoch) != nil { // A fork may replace those.
		return nil
	}
	if !h.recent.light.HasTransition(header) {
		return fmt.Errorf("%w: the transition of epoch %d is of another chain", protocol.ErrInvalidProof, header.Epoch)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.light.ApplyTransition(transition); err != nil || header.Epoch < h.recent.initial.Epoch+protocol.Epoch(len(h.entries)) {
		return err
	}
	entry := historyEntry{proof: transition.Proof, members: transition.Next.Members}
	for _, key := range transition.Next.Keys {
		if _, isKnown := h.indices[key]; !isKnown {
			h.indices[key], h.keys = uint32(len(h.keys)), append(h.keys, key)
		}
		entry.keyIndices = append(entry.keyIndices, h.indices[key])
	}
	h.entries = append(h.entries, entry)
	return nil
}

// FindTransition returns nil for an epoch that has not been fetched.
func (h *TransitionHistory) FindTransition(epoch protocol.Epoch) *protocol.EpochTransition {
	if transition := h.recent.light.FindTransition(epoch); transition != nil {
		return transition
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	position := epoch - h.recent.initial.Epoch
	if position >= protocol.Epoch(len(h.entries)) || !h.recent.light.HasTransition(&h.entries[position].proof.Header) {
		return nil
	}
	entry := &h.entries[position]
	transition := &protocol.EpochTransition{Proof: entry.proof, Next: protocol.Committee{Members: entry.members}}
	for _, index := range entry.keyIndices {
		transition.Next.Keys = append(transition.Next.Keys, h.keys[index])
	}
	return transition
}

// ListTransitions returns up to limit consecutive transitions that have been fetched.
func (h *TransitionHistory) ListTransitions(from protocol.Epoch, limit int) (transitions []*protocol.EpochTransition) {
	for next := h.FindTransition(from); next != nil && len(transitions) < limit; next = h.FindTransition(from + protocol.Epoch(len(transitions))) {
		transitions = append(transitions, next)
	}
	return transitions
}

// VerifyEpochState decodes node's response, and checks that it is the state of epoch in the client's chain.
func (h *TransitionHistory) VerifyEpochState(ctx context.Context, node *nodepool.Endpoint, epoch protocol.Epoch, response *salvorav1.GetEpochStateResponse) (*rootchain.State, error) {
	transition, err := h.FetchTransition(ctx, node, epoch-1)
	if err != nil {
		return nil, err
	}
	closing := &transition.Proof.Header
	// Without a limit on the age, a new client also reads a halted network whose nodes prove no heads.
	if h.recent.maxAge != receipt.UnlimitedAge || h.recent.chain.getTip().header != nil {
		if err := h.recent.acceptRoot(ctx, node, closing); err != nil {
			return nil, err
		}
	}
	state, err := schedule.DecodeState(response.GetState(), closing)
	if err != nil {
		return nil, err
	}
	var seed crypto.BLSSignature
	if err := codec.Decode(response.GetSeed(), &seed); err != nil {
		return nil, err
	}
	return state, state.VerifyAssignmentSeed(seed)
}
