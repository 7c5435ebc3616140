package query

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// HeldState is a state that this node has executed, but may not know to be final.
type HeldState struct {
	// Checkpoint is this node's newest root committee, from which a proof of finality must follow.
	Checkpoint receipt.Checkpoint
	state      *ledger.State
}

// FindState looks for the state after header on this node alone.
func (s *Service) FindState(header *protocol.ShardHeader, done func(*HeldState, error)) {
	if err := s.CheckStarted(); err != nil {
		done(nil, err)
		return
	}
	s.config.FindState(header.Shard, header.Hash(), func(state *ledger.State) {
		s.config.Loop.Post(func() {
			if state == nil {
				done(nil, fmt.Errorf("%w: validator %d does not hold height %d of shard %d", ErrPruned, s.config.Self, header.Height, header.Shard))
				return
			}
			root := s.roots.getState()
			done(&HeldState{receipt.Checkpoint{Network: root.Network, Epoch: root.Epoch, Committee: *root.Assignment.Root}, state}, nil)
		})
	})
}

// PinState lets GetStateChunk read held. The caller must have verified that it is final (S4).
func (s *Service) PinState(caller Caller, held *HeldState) error {
	if !s.server.leases.acquireLease(held.state, leaseOwner{peer: s.config.Self, client: caller.ID}, s.config.Loop.Elapsed()) {
		return fmt.Errorf("%w: a node pins at most %d states, and %d for one client", ErrBusy, maxLeases, maxOwnerLeases)
	}
	return nil
}
