package wallet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/protocol"
)

// confirmRefusal takes the reason for which this command signs nothing, and returns nil if the payment has executed after all. The
// error wraps ErrNotPaid only once every transfer has expired that an earlier command on any machine can have signed.
func (p *Payment) confirmRefusal(ctx context.Context, cause error) error {
	if !p.order.IsNew {
		hasExecuted, err := p.awaitEarlierTransfers(ctx, cause)
		if hasExecuted {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%w: another command may have signed the payment (%s), and this one cannot: %w", client.ErrOutcomeUnknown, err.Error(), cause)
		}
	}
	return fmt.Errorf("%w: %w", ErrNotPaid, cause)
}

// checkOtherCommands fails if the journal knows of a command that has no outcome. It may still be running, and sign again.
func (p *Payment) checkOtherCommands() error {
	markers, err := listMarkers(p.Journal.listAllRoots(), hashName(p.order.Name))
	if err == nil && slices.ContainsFunc(markers, p.isOwnMarker) {
		return fmt.Errorf("the journal has no outcome for an earlier use of %q", p.order.Name)
	}
	return err
}

// awaitEarlierTransfers returns neither true nor an error only with a proof that the payment is unpaid.
func (p *Payment) awaitEarlierTransfers(ctx context.Context, cause error) (hasExecuted bool, _ error) {
	if err := p.checkOtherCommands(); err != nil {
		return false, err
	}
	first, err := p.Ledger.GetBalance(ctx, p.Address)
	if err != nil {
		return false, err
	}
	expiryTime := orders.GetStartBound(p.startTime, first.Timestamp).Add(protocol.ExecutionWindow)
	delay := expiryTime.Time().Sub(first.BlockTime.Time())
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && delay >= time.Until(deadline) {
		return false, fmt.Errorf("ruling that out takes a --timeout above %v", delay.Round(time.Second))
	}
	p.onWait(delay, cause)
	id := client.ComputeOrderID(p.order.Name)
	for latest := first; ; {
		debits, err := p.Payer.ListDebits(ctx, p.order.CreatedAt)
		if hasExecuted = slices.ContainsFunc(debits, func(debit client.Debit) bool { return debit.Transfer.ID == id }); hasExecuted || err != nil {
			return hasExecuted, err
		}
		if latest.BlockTime > expiryTime {
			return false, p.checkOtherCommands()
		}
		debitCount := latest.DebitCount
		if err := AwaitBalance(ctx, p.Ledger, p.Address, func(balance client.Balance) bool {
			latest = balance
			return balance.DebitCount > debitCount || balance.BlockTime > expiryTime
		}); err != nil {
			return false, err
		}
	}
}
