package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxRowsInFlight limits the rate to that many rows in the latency of a commit. The queues share it by their lengths.
	maxRowsInFlight = 4096
	// minQueueWindow is the least share of a queue.
	minQueueWindow = 64
)

func (r *run) sendRows(ctx context.Context) error {
	defer r.version.markRunning()()
	if err := r.BeforeSigning(); err != nil {
		return err
	}
	r.hasSigned = true
	r.OnProgress(len(r.plan.rows) - len(r.plan.openRows))
	var senders sync.WaitGroup
	errs := make([]error, len(r.schedule.queues))
	for index, q := range r.schedule.queues {
		senders.Go(func() {
			isComplete, err := r.sendPhase(ctx, q, q.first, client.StatusSettled)
			if isComplete {
				_, err = r.sendPhase(ctx, q, q.rest, client.StatusCommitted)
			}
			errs[index] = cmp.Or(q.lookupErr, err)
		})
	}
	senders.Wait()
	for _, index := range r.plan.openRows {
		paid := r.plan.payments[index]
		if paid == nil {
			continue
		}
		if r.charge = addSaturating(r.charge, paid.charge); !paid.isEarlier && (paid.isPaid() || paid.status == client.StatusRejected) {
			r.ownDebitCount++
		}
	}
	return cmp.Or(errs...)
}

// sendPhase starts no further row once one has not reached until. It returns no error that plan.checkOutcomes reports.
func (r *run) sendPhase(ctx context.Context, q *queue, rows []int, until client.Status) (isComplete bool, _ error) {
	var (
		workers   sync.WaitGroup
		nextIndex atomic.Int64
		failure   atomic.Pointer[payment]
	)
	for range min(max(maxRowsInFlight*len(q.rows)/len(r.plan.openRows), minQueueWindow), len(rows)) {
		workers.Go(func() {
			for failure.Load() == nil && ctx.Err() == nil {
				index := int(nextIndex.Add(1)) - 1
				if index >= len(rows) {
					return
				}
				paid := r.payRow(ctx, rows[index], q.getCharge(rows[index], r.plan.rows[rows[index]], r.schedule.prices), until)
				if r.plan.payments[rows[index]] = paid; paid.cause != nil {
					failure.CompareAndSwap(nil, paid)
				}
				if paid.isPaid() {
					r.OnProgress(1)
				}
			}
		})
	}
	workers.Wait()
	if index := int(nextIndex.Load()); ctx.Err() != nil && index < len(rows) {
		return false, fmt.Errorf("stopped before line %d: %w", r.plan.rows[rows[index]].LineNumber, context.Cause(ctx))
	}
	if failed := failure.Load(); failed != nil && failed.isPaid() { // It has not settled.
		return false, failed.cause
	}
	return failure.Load() == nil, nil
}

// newOrder limits the transfer to the charge that the run has counted. Without Options.MaxCharge, it may cost the fee of its time.
func (r *run) newOrder(id protocol.TransferID, contents Order, charge protocol.Amount) client.Order {
	order := client.Order{ID: id, CreatedAt: r.CreatedAt, Payments: []protocol.Payment{contents.Payment}, Reference: []byte(contents.Reference)}
	if r.MaxCharge != nil {
		order.MaxCharge, order.HasMaxCharge = charge, true
	}
	return order
}

func (r *run) payRow(ctx context.Context, index int, maxCharge protocol.Amount, until client.Status) *payment {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	paid := &payment{Order: r.plan.rows[index].Order, id: r.plan.ids[index].encode()}
	order := r.newOrder(paid.id, paid.Order, maxCharge)
	order.CanceledBy = r.history.getNextMarkerID()
	result, err := r.Payer.PayOrder(ctx, order, until, r.After...)
	paid.cause, paid.isEarlier = err, result.IsRepeat
	_, isChargeError := errors.AsType[*client.ChargeError](err)
	switch {
	case result.Status == client.StatusCommitted || result.Status == client.StatusSettled:
		paid.status, paid.charge = client.StatusCommitted, result.Transfer.MaxCharge
	case result.Status == client.StatusRejected || result.Status == client.StatusConflict:
		paid.status, paid.charge = result.Status, result.Transfer.MaxCharge
	case isChargeError: // Its figures are those of one row.
		paid.status, paid.cause = client.StatusRefused, fmt.Errorf("the prices have risen during the run (%s); repeat the command", err.Error())
	case errors.Is(err, client.ErrFeeNotCovered):
		paid.status = client.StatusRefused
	case errors.Is(err, client.ErrOrderCanceled):
		paid.status, paid.cause = client.StatusUnknown, fmt.Errorf("another file has replaced this one: %w", err)
	default:
		paid.status = client.StatusUnknown
	}
	return paid
}
