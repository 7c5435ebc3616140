package ledger

import (
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// CreditCounts holds the payments of one block by destination. Netting can only make its credits fewer.
type CreditCounts map[protocol.ShardID]int

// ReleaseTransfer undoes the reservation of State.ReserveAdmission.
func (c CreditCounts) ReleaseTransfer(owners *protocol.SlotTable, transfer *protocol.Transfer) {
	for _, payment := range transfer.Payments {
		destination := owners.GetOwner(payment.Payee)
		c[destination] = max(c[destination]-1, 0)
	}
}

// creditBudget applies the root chain's credit windows to the block after parent. A transfer needs one free
// position in each of its windows, so a batch fits any window and exceeds it by less than protocol.MaxPayees.
// A nil budget admits everything.
type creditBudget struct {
	view   RootView
	parent *protocol.ShardHeader
	counts CreditCounts // May be nil for a single transfer.
}

// newCreditBudget returns nil if no block can fill a window.
func newCreditBudget(view RootView, parent *protocol.ShardHeader) *creditBudget {
	budget := creditBudget{view: view, parent: parent}
	for destination := range protocol.ShardID(len(parent.Sent)) {
		if destination != parent.Shard && budget.countFree(destination) < protocol.MaxBlockPayments {
			return &creditBudget{view, parent, CreditCounts{}}
		}
	}
	return nil
}

func (b *creditBudget) countFree(destination protocol.ShardID) int {
	limit := b.view.GetHead(destination).Cursors[b.parent.Shard] + b.view.GetCreditWindow(destination)
	return int(limit) - int(b.parent.Sent[destination]) - b.counts[destination]
}

func (b *creditBudget) checkDestination(destination protocol.ShardID) error {
	// An admission check may use a parent that is older than the cursor, so a window of 0 needs its own test.
	if b != nil && destination != b.parent.Shard && (b.view.GetCreditWindow(destination) == 0 || b.countFree(destination) <= 0) {
		return fmt.Errorf("%w: shard %d is stalled or over its credit backlog", ErrDestinationBusy, destination)
	}
	return nil
}

func (b *creditBudget) addPayment(destination protocol.ShardID) {
	if b != nil && b.counts != nil {
		b.counts[destination]++
	}
}

// validateCreditWindows repeats for block the budget checks of Build.
func validateCreditWindows(view RootView, parent *protocol.ShardHeader, block *protocol.ShardBlock) error {
	budget, slots := newCreditBudget(view, parent), view.GetSlotMap()
	if budget == nil {
		return nil // Finding each payee's shard costs a hash.
	}
	var destinations []protocol.ShardID
	for _, transfer := range block.Body.Transfers {
		destinations = destinations[:0]
		for index, payment := range transfer.Payments {
			destinations = append(destinations, slots.GetOwner(payment.Payee))
			if err := budget.checkDestination(destinations[index]); err != nil {
				return wrapTransferError(block, transfer, err)
			}
		}
		for _, destination := range destinations {
			budget.addPayment(destination)
		}
	}
	return nil
}
