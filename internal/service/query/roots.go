package query

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

// retainedRoots is the number of root blocks against which a node builds and checks proofs.
const retainedRoots = 32

// Neither error shows misbehavior: the prover is ahead of this node, or behind it.
var (
	errFutureRoot  = errors.New("root block is not yet known")
	errMissingRoot = errors.New("root block is not retained")
)

// rootHistory holds the newest final root blocks, oldest first. Their heights may have gaps.
type rootHistory struct {
	updates []*rootchain.Update
}

func (h *rootHistory) add(update *rootchain.Update) {
	h.updates = bounded.Append(h.updates, update, retainedRoots)
}

// getLatest returns nil until the node has recovered its root state.
func (h *rootHistory) getLatest() *rootchain.Update {
	if len(h.updates) == 0 {
		return nil
	}
	return h.updates[len(h.updates)-1]
}

func (h *rootHistory) getState() *rootchain.State { return h.getLatest().State }

func (h *rootHistory) isSynced() bool { return len(h.updates) > 0 && h.getLatest().SyncedHeight > 0 }

// getLaggedState returns the oldest state that is at most lag blocks behind the latest.
func (h *rootHistory) getLaggedState(lag protocol.RootHeight) *rootchain.State {
	height := h.getState().Height
	index := slices.IndexFunc(h.updates, func(update *rootchain.Update) bool { return update.State.Height+lag >= height })
	return h.updates[index].State
}

// proveHeader uses the newest root block that can prove the header. It returns nil if there is none.
func (h *rootHistory) proveHeader(header *protocol.ShardHeader) *protocol.HeaderProof {
	for _, update := range slices.Backward(h.updates) {
		if proof, found := update.ProveHeader(header.Shard, header.Height); found {
			return proof
		}
	}
	return nil
}

// findHeader returns the final header of shard at height, or nil if no retained root block has it.
func (h *rootHistory) findHeader(shard protocol.ShardID, height protocol.Height) *protocol.ShardHeader {
	for _, update := range slices.Backward(h.updates) {
		if head := update.State.GetHead(shard); head.Height == height {
			return head
		}
	}
	if proof := h.proveHeader(&protocol.ShardHeader{Shard: shard, Height: height}); proof != nil {
		return &proof.Header
	}
	return nil
}

// adoptProof checks a peer's proof against this node's own root chain, which needs no signature check.
// It replaces the peer's unverified certificate with the local one.
func (h *rootHistory) adoptProof(proof *protocol.HeaderProof) error {
	height := proof.Root.Header.Height
	if height > h.getState().Height && height <= h.getState().Height+retainedRoots {
		return errFutureRoot
	}
	for _, update := range slices.Backward(h.updates) {
		if update.Proof != nil && update.State.Height == height {
			proof.Root = *update.Proof
			return proof.VerifyInclusion()
		}
	}
	return fmt.Errorf("%w: root height %d", errMissingRoot, height)
}
