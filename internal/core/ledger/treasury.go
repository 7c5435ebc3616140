package ledger

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// checkDeposit admits a payment to the bond address only in the one form that the root chain can
// attribute and refund, so a mistaken one costs nothing.
func (t *transferSet) checkDeposit(view RootView, transfer *protocol.Transfer) error {
	if bond := t.parent.config.Parameters.Bond; len(transfer.Payments) != 1 || transfer.Total() != bond {
		return fmt.Errorf("%w: %d payments total %d, and the bond is %d", ErrInvalidDeposit, len(transfer.Payments), transfer.Total(), bond)
	}
	if len(t.depositors) == protocol.MaxBlockDeposits {
		return fmt.Errorf("%w: the limit is %d deposits", ErrBlockFull, protocol.MaxBlockDeposits)
	}
	return checkDepositCapacity(view, t.parent.header.Shard, transfer)
}

// checkDepositCapacity accepts all transfers without a view.
func checkDepositCapacity(view RootView, shard protocol.ShardID, transfers ...*protocol.Transfer) error {
	if view != nil && !view.IsAcceptingDeposits(shard) && slices.ContainsFunc(transfers, (*protocol.Transfer).IsDeposit) {
		return fmt.Errorf("%w: shard %d retires, and takes no further bond deposit", ErrDestinationBusy, shard)
	}
	return nil
}

// getDuePayouts returns the payouts that the block after s must apply. A leader has no choice, so it
// can neither invent nor withhold one.
func getDuePayouts(s *State, view RootView) []protocol.Payment {
	payouts := view.GetPayouts(s.header.Shard, s.header.Treasury.PayoutCursor)
	return payouts[:min(len(payouts), protocol.MaxBlockPayouts)]
}

// applyPayouts credits the payees, and creates their accounts if needed.
func (e *executor) applyPayouts(payouts []protocol.Payment) {
	e.payouts = payouts
	e.applyCredits(payouts)
}
