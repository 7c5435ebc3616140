package ledger

import (
	"cmp"
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// slowCreditWindow is the number of unsettled credits that the sources of a slow shard share equally.
const slowCreditWindow = protocol.MaxBlockPayments

// checkDestinationCapacity returns ErrDestinationBusy unless the block after s may credit destination.
func (s *State) checkDestinationCapacity(view RootView, destination protocol.ShardID) error {
	return cmp.Or(s.checkOutbox(destination), checkDestination(view, s.header.Shard, destination), s.checkCreditWindow(view, destination))
}

// checkCreditWindow keeps resent payments from being debited faster than a slow destination settles them. It is no
// rule of validity. It counts only earlier blocks, so that Build excludes no transfer that CheckAdmission accepts.
func (s *State) checkCreditWindow(view RootView, destination protocol.ShardID) error {
	if view != nil && s.IsCreditWindowFull(view, destination) && view.HasCreditWindow(destination) {
		return fmt.Errorf("%w: slow shard %d has at least %d unsettled credits", ErrDestinationBusy, destination, s.getCreditWindow())
	}
	return nil
}

// IsCreditWindowFull reports whether destination, if it is slow, takes no more credits of this shard.
func (s *State) IsCreditWindowFull(view RootView, destination protocol.ShardID) bool {
	source := s.header.Shard
	return destination != source && s.header.Sent[destination] >= view.GetSettledPosition(destination, source)+s.getCreditWindow()
}

func (s *State) getCreditWindow() protocol.Position {
	return slowCreditWindow / protocol.Position(max(s.header.CountActiveShards()-1, 1))
}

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
	for destination := range protocol.ShardID(len(s.streams) - view.GetSlotMap().InactiveCount) {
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
			if err := checkDestination(view, s.header.Shard, slots.GetOwner(payment.Payee)); err != nil && !payment.IsDeposit() {
				return wrapTransferError(block, transfer, err)
			}
		}
	}
	return nil
}
