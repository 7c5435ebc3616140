package invariant

import (
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// getSlotMap returns the slot map against which the block of header executed.
func (l *Ledger) getSlotMap(header *protocol.ShardHeader) *protocol.SlotMap {
	return &l.chain.states[header.RootHeight].Slots
}

// applySlotMoves deletes and imports accounts in the model. It takes the imported balances from the
// model of the source, whatever the block's copy holds.
func (l *Ledger) applySlotMoves(block *protocol.ShardBlock) error {
	header := &block.Header
	slots, balances := l.getSlotMap(header), l.shards[header.Shard].balances[header.Height]
	if header.Slots.Version != slots.Version {
		return fmt.Errorf("S17: slot version is %d, expected %d", header.Slots.Version, slots.Version)
	}
	move := slots.FindMove(header.Shard)
	isIncoming := func(address protocol.Address) bool { return move != nil && slices.Contains(move.Slots, address.Slot()) }
	maps.DeleteFunc(balances, func(address protocol.Address, _ protocol.Amount) bool {
		return slots.GetOwner(address) != header.Shard && !isIncoming(address)
	})
	if block.Body.SlotCopy == nil {
		return nil
	}
	if move == nil {
		return fmt.Errorf("S17: import of slots %v without a move", block.Body.SlotCopy.Slots)
	}
	sourceHead := l.chain.states[header.RootHeight].GetHead(move.Source)
	for address, balance := range l.shards[move.Source].balances[sourceHead.Height] {
		if isIncoming(address) {
			balances[address] = balance
		}
	}
	return l.checkDrained(header.RootHeight, isIncoming)
}

// checkDrained returns an error if a transfer from or to a moving account has an unapplied credit. An
// import can become final after its move was aborted, so transfers after its rootHeight do not count.
func (l *Ledger) checkDrained(rootHeight protocol.RootHeight, isMoving func(protocol.Address) bool) error {
	for _, model := range l.shards {
		for _, batch := range slices.Concat(model.outboxes...) {
			for _, pending := range batch.outcomes {
				if pending.rootHeight <= rootHeight && (isMoving(pending.transfer.Payer) || isMoving(pending.transfer.Payments[0].Payee)) {
					return fmt.Errorf("S17: a slot is copied before the credit of transfer %s is applied", pending.transfer.ID)
				}
			}
		}
	}
	return nil
}

// checkOwnership returns an error unless the block of header may hold transfer.
func (l *Ledger) checkOwnership(header *protocol.ShardHeader, transfer *protocol.Transfer) error {
	switch slots := l.getSlotMap(header); {
	case slots.GetOwner(transfer.Payer) != header.Shard:
		return fmt.Errorf("S17: transfer %s debits an account of another shard", transfer.ID)
	case slots.IsFrozen(transfer.Payer.Slot()) || slots.IsFrozen(transfer.Payments[0].Payee.Slot()):
		return fmt.Errorf("S17: transfer %s changes an account in a frozen slot", transfer.ID)
	}
	return nil
}
