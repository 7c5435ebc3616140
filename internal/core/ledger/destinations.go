package ledger

import (
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// checkDestination returns ErrDestinationBusy if the root forbids payments from source to destination. A nil view
// forbids none.
func checkDestination(view RootView, source, destination protocol.ShardID) error {
	if view != nil && destination != source && !view.IsAcceptingCredits(destination) {
		return fmt.Errorf("%w: shard %d is stalled or over its credit backlog", ErrDestinationBusy, destination)
	}
	return nil
}

// HasBusyDestination reports whether any other shard accepts no credits.
func (s *State) HasBusyDestination(view RootView) bool {
	for destination := range protocol.ShardID(len(s.streams)) {
		if destination != s.header.Shard && !view.IsAcceptingCredits(destination) {
			return true
		}
	}
	return false
}

func (s *State) validateDestinations(view RootView, block *protocol.ShardBlock) error {
	if !s.HasBusyDestination(view) {
		return nil // Finding each payee's shard costs a hash.
	}
	slots := view.GetSlotMap()
	for _, transfer := range block.Body.Transfers {
		for _, payment := range transfer.Payments {
			if err := checkDestination(view, s.header.Shard, slots.GetOwner(payment.Payee)); err != nil {
				return wrapTransferError(block, transfer, err)
			}
		}
	}
	return nil
}
