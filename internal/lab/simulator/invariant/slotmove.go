package invariant

import (
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// getSlotMap returns the slot map against which the block of header executed.
func (l *Ledger) getSlotMap(header *protocol.ShardHeader) *protocol.SlotMap {
	return &l.chain.states[header.RootHeight].Slots
}

// FindHead returns the state of the head of shard at rootHeight, or nil if the model has not executed it.
func (l *Ledger) FindHead(shard protocol.ShardID, rootHeight protocol.RootHeight) *ledger.State {
	if root := l.chain.states[rootHeight]; root != nil && root.GetHead(shard).Height <= l.getHeight(shard) {
		return l.shards[shard].states[root.GetHead(shard).Height]
	}
	return nil
}

// applySlotChanges moves accounts in the model. It takes their balances from the model of the source when
// the root changed the owner, whatever the blocks have imported.
func (l *Ledger) applySlotChanges(parent, header *protocol.ShardHeader) error {
	slots, balances := l.getSlotMap(header), l.shards[header.Shard].balances[header.Height]
	if header.Slots.Version != slots.Version {
		return fmt.Errorf("S17: slot version is %d, expected %d", header.Slots.Version, slots.Version)
	}
	if header.Slots.Version == parent.Slots.Version {
		return nil
	}
	maps.DeleteFunc(balances, func(address protocol.Address, _ protocol.Amount) bool { return slots.GetOwner(address) != header.Shard })
	for rootHeight := parent.RootHeight + 1; rootHeight <= header.RootHeight; rootHeight++ {
		root := l.chain.states[rootHeight]
		for _, address := range l.accounts {
			source := l.chain.states[rootHeight-1].Slots.GetOwner(address)
			if source == header.Shard || root.Slots.GetOwner(address) != header.Shard {
				continue
			}
			if err := l.checkDrained(root, address); err != nil {
				return err
			}
			if balance, exists := l.shards[source].balances[root.GetHead(source).Height][address]; exists {
				balances[address] = balance
			}
		}
	}
	return nil
}

// checkDrained returns an error unless every earlier transfer from or to address is settled in root.
func (l *Ledger) checkDrained(root *rootchain.State, address protocol.Address) error {
	for _, block := range l.blocks[:len(l.blocks)-1] { // The last one is in execution.
		for _, transfer := range block.Body.Transfers {
			isPending := func(c *credit) bool {
				return (transfer.Payer == address || c.Payee == address) && !l.isSettled(root, c)
			}
			if block.Header.RootHeight < root.Height && slices.ContainsFunc(l.outcomes[transfer.Key()].credits, isPending) {
				return fmt.Errorf("S17: a slot of transfer %s moves at root height %d, before its credit is applied", transfer.ID, root.Height)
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
	case slots.IsFrozen(transfer.Payer.Slot()) || slices.ContainsFunc(transfer.Payments, func(p protocol.Payment) bool { return slots.IsFrozen(p.Payee.Slot()) }):
		return fmt.Errorf("S17: transfer %s changes an account in a frozen slot", transfer.ID)
	}
	return nil
}
