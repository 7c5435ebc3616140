package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/protocol"
)

// startState is what the first read of a run has shown.
type startState struct {
	bound     protocol.Timestamp  // See orders.GetStartBound.
	lastIndex protocol.DebitIndex // Of the payer's debits.
	history   *history
	// mayHaveTransfers tells that an earlier run may have pending transfers.
	mayHaveTransfers bool
}

// getExpiryTime returns the last block time at which a transfer from before the run can execute.
func (s *startState) getExpiryTime() protocol.Timestamp { return s.bound.Add(protocol.ExecutionWindow) }

func (r *run) newStartState() *startState {
	s := &startState{
		bound: orders.GetStartBound(r.startTime, r.balance.Timestamp), history: r.history,
		mayHaveTransfers: r.history.permitsRows() || r.balance.BlockTime <= r.history.getExpiryTime() || r.mayHaveUnmarkedTransfers(func(*version) bool { return true }),
	}
	if len(r.debits) > 0 {
		s.lastIndex = r.debits[len(r.debits)-1].Index
	}
	return s
}

// proveUnpaid returns nil if a read from after the run's start shows that no other run has paid an open row, and that none which
// began earlier can. cause has stopped this run.
func (r *run) proveUnpaid(ctx context.Context, cause error) error {
	if errors.Is(cause, client.ErrOutcomeUnknown) && (r.hasSigned || r.schedule != nil) {
		return unknownOutcomeError{errors.New("the status of the unsent rows is unknown")}
	}
	// Any transfer for a rejected row has the id that this run has used up.
	if r.start.mayHaveTransfers && slices.ContainsFunc(r.plan.payments, func(paid *payment) bool {
		return isUnpaid(paid) && (paid == nil || paid.status != client.StatusRejected)
	}) {
		if err := r.awaitBlockTime(ctx, r.start.getExpiryTime(), fmt.Sprintf("transfers of an earlier run can still execute, and this one has stopped (%v)", cause)); err != nil {
			return err
		}
	}
	waitCtx, cancel := r.applyTimeout(ctx)
	defer cancel()
	if err := wallet.AwaitBalance(waitCtx, r.Ledger, r.Address, func(balance client.Balance) bool { return balance.Timestamp > r.start.bound }); err != nil {
		return markUnknown(fmt.Errorf("no node has proved a block from after the command's start: %w", err))
	}
	if err := r.readAccount(ctx); err != nil {
		return err
	}
	isRunning := slices.ContainsFunc(r.store.listVersions(), func(v *version) bool { return v.Name == r.Name && v.isRunning() })
	if isRunning || r.history.getDebitCount() > r.start.history.getDebitCount()+r.ownDebitCount {
		return fmt.Errorf("%w: another run of this payout has been active; repeat the command", client.ErrOutcomeUnknown)
	}
	return nil
}
