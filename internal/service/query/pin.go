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
func (s *Service) PinState(held *HeldState) error {
	leases, header, now := &s.server.leases, held.state.Header(), s.config.Loop.Elapsed()
	if leases.renewLease(header.Shard, header.Height, now) == nil && !leases.addLease(held.state, now) {
		return fmt.Errorf("%w: %d other states are being downloaded", ErrBusy, maxLeases)
	}
	return nil
}
