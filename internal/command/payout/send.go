package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// maxRowsInFlight limits the rate to that many rows in the latency of a commit.
const maxRowsInFlight = 4096

func (r *run) sendRows(ctx context.Context, s *schedule) error {
	if err := r.BeforeSigning(); err != nil {
		return err
	}
	r.hasSigned = true
	r.OnProgress(len(r.plan.rows) - len(r.plan.openRows))
	err := r.sendPhase(ctx, s, s.first, client.StatusSettled)
	if err == nil && r.plan.checkOutcomes() == nil {
		err = r.sendPhase(ctx, s, s.rest, client.StatusCommitted)
	}
	for _, index := range r.plan.openRows {
		if paid := r.plan.payments[index]; paid != nil {
			r.charge = addSaturating(r.charge, paid.charge)
		}
	}
	if !slices.ContainsFunc(r.plan.payments, func(paid *payment) bool { return paid == nil || !paid.isPaid() }) {
		r.markFinished(context.WithoutCancel(ctx))
		return nil
	}
	r.version.IsSending = r.hasOtherTransfers || r.plan.findRow(func(paid *payment) bool { return paid.status == client.StatusUnknown }) != nil
	return errors.Join(err, r.store.writeVersion(r.version))
}

// sendPhase starts no further row once one has not reached until.
func (r *run) sendPhase(ctx context.Context, s *schedule, rows []int, until client.Status) error {
	var (
		workers   sync.WaitGroup
		nextIndex atomic.Int64
		failure   atomic.Pointer[error]
	)
	for range min(maxRowsInFlight, len(rows)) {
		workers.Go(func() {
			for failure.Load() == nil && ctx.Err() == nil {
				index := int(nextIndex.Add(1)) - 1
				if index >= len(rows) {
					return
				}
				paid := r.payRow(ctx, rows[index], s.charges[rows[index]], until)
				if r.plan.payments[rows[index]] = paid; paid.cause != nil {
					failure.CompareAndSwap(nil, &paid.cause)
				}
				if paid.isPaid() {
					r.OnProgress(1)
				}
			}
		})
	}
	workers.Wait()
	if index := int(nextIndex.Load()); ctx.Err() != nil && index < len(rows) {
		return fmt.Errorf("stopped before line %d: %w", r.plan.rows[rows[index]].LineNumber, context.Cause(ctx))
	}
	if cause := failure.Load(); cause != nil && r.plan.checkOutcomes() == nil { // A row is paid, but has not settled.
		return *cause
	}
	return nil
}

func (r *run) payRow(ctx context.Context, index int, maxCharge protocol.Amount, until client.Status) *payment {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	paid := &payment{Order: r.plan.rows[index].Order, id: r.plan.ids[index].encode()}
	order := client.Order{ID: paid.id, CreatedAt: r.CreatedAt, Payments: []protocol.Payment{paid.Payment}, Reference: []byte(paid.Reference), MaxCharge: maxCharge}
	result, err := r.Payer.PayOrder(ctx, order, until, r.After...)
	paid.cause, paid.isEarlier = err, result.IsRepeat
	_, isChargeError := errors.AsType[*client.ChargeError](err)
	switch {
	case result.Status == client.StatusCommitted || result.Status == client.StatusSettled:
		paid.status, paid.charge = client.StatusCommitted, result.Transfer.MaxCharge
	case result.Status == client.StatusRejected || result.Status == client.StatusConflict:
		paid.status, paid.charge = result.Status, result.Transfer.MaxCharge
	case isChargeError || errors.Is(err, client.ErrFeeNotCovered):
		paid.status = client.StatusRefused
	default:
		paid.status = client.StatusUnknown
	}
	return paid
}
