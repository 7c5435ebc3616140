package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/salvora/salvora/internal/apimessage"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/crypto"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// GetEpochTransitions answers from verified transitions. Beyond those, it takes a node's word that there is none yet.
func (r relay) GetEpochTransitions(ctx context.Context, request *salvorav1.GetEpochTransitionsRequest) (*salvorav1.GetEpochTransitionsResponse, error) {
	from := protocol.Epoch(request.GetFromEpoch())
	isClosed := from < r.client.verifier.light.GetEpoch()
	if r.history.findTransition(from) == nil {
		err := r.runRead(ctx, func(ctx context.Context, node *endpoint) error {
			if _, err := r.history.fetchTransition(ctx, node, from); isClosed || !errors.Is(err, receipt.ErrBehind) {
				return err
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return apimessage.NewTransitionsResponse(request, r.history.listTransitions), nil
}

func (r relay) GetEpochState(ctx context.Context, request *salvorav1.GetEpochStateRequest) (response *salvorav1.GetEpochStateResponse, err error) {
	closedEpoch := protocol.Epoch(request.GetEpoch()) - 1
	err = r.runRead(ctx, r.confirmRefusal(func(ctx context.Context, node *endpoint) (err error) {
		if response, err = node.getService().GetEpochState(ctx, request); err != nil {
			return err
		}
		transition, err := r.history.fetchTransition(ctx, node, closedEpoch)
		if err == nil {
			_, err = decodeEpochState(response, &transition.Proof.Header)
		}
		return err
	}), refusalCodes...)
	return response, err
}

// transitionHistory supplies the verified transitions of all epochs. It follows the epochs from the genesis again for those
// that the client has discarded, and keeps about 4 KiB for each. It is safe for concurrent use.
type transitionHistory struct {
	recent *verifier

	mutex   sync.Mutex
	light   *receipt.LightClient // Nil until the first fetchTransition that needs it.
	entries []historyEntry       // By epoch.
	keys    []crypto.BLSPublicKey
	indices map[crypto.BLSPublicKey]uint32 // In keys.
}

type historyEntry struct {
	proof      protocol.RootProof
	members    []protocol.ValidatorID
	keyIndices []uint32
}

func newTransitionHistory(recent *verifier) *transitionHistory {
	return &transitionHistory{recent: recent, indices: map[crypto.BLSPublicKey]uint32{}}
}

// fetchTransition returns the one that closes epoch.
func (h *transitionHistory) fetchTransition(ctx context.Context, node *endpoint, epoch protocol.Epoch) (*protocol.EpochTransition, error) {
	err := h.recent.followEpochs(ctx, node, min(epoch, math.MaxUint64-1)+1)
	for err == nil {
		if transition := h.findTransition(epoch); transition != nil {
			return transition, nil
		}
		err = fetchTransitions(ctx, node, h, h.getLight().GetEpoch(), math.MaxUint64)
	}
	return nil, err
}

func (h *transitionHistory) getLight() *receipt.LightClient {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.light == nil {
		h.light = receipt.NewLightClient(crypto.NewBLS(), h.recent.getGenesisCheckpoint())
	}
	return h.light
}

// ApplyTransition implements transitionApplier.
func (h *transitionHistory) ApplyTransition(transition *protocol.EpochTransition) error {
	header := &transition.Proof.Header
	if header.Epoch >= h.recent.light.GetEpoch() { // The client alone chooses between two chains.
		return nil
	}
	if known := h.recent.light.FindTransition(header.Epoch); known != nil && known.Proof.Header != *header {
		return fmt.Errorf("%w: the transition of epoch %d is of another chain", protocol.ErrInvalidProof, header.Epoch)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.light.ApplyTransition(transition); err != nil || header.Epoch < protocol.Epoch(len(h.entries)) {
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

// findTransition returns nil for an epoch that has not been fetched.
func (h *transitionHistory) findTransition(epoch protocol.Epoch) *protocol.EpochTransition {
	if transition := h.recent.light.FindTransition(epoch); transition != nil {
		return transition
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if epoch >= protocol.Epoch(len(h.entries)) {
		return nil
	}
	entry := &h.entries[epoch]
	transition := &protocol.EpochTransition{Proof: entry.proof, Next: protocol.Committee{Members: entry.members}}
	for _, index := range entry.keyIndices {
		transition.Next.Keys = append(transition.Next.Keys, h.keys[index])
	}
	return transition
}

func (h *transitionHistory) listTransitions(from protocol.Epoch, limit int) (transitions []*protocol.EpochTransition) {
	for next := h.findTransition(from); next != nil && len(transitions) < limit; next = h.findTransition(from + protocol.Epoch(len(transitions))) {
		transitions = append(transitions, next)
	}
	return transitions
}
