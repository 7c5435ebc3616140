package x402

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// maxLastCaptures bounds sessionRecord.LastCaptures. Its attempts span more than an execution window.
const maxLastCaptures = 8

// captureAttempt raises a hold's captured total to its session's charges. Each capture names the total that it reaches, so
// an attempt with an unknown outcome can be repeated: at most one of it and its repetition executes.
type captureAttempt struct {
	server  *Server
	session *session
}

// updateSession changes the session and writes its record. It ignores a failed write: without a disk, a capture still saves the revenue.
func (a *captureAttempt) updateSession(needsSync bool, update func(*session)) {
	a.server.mutex.Lock()
	update(a.session)
	write := a.server.store.queueRecord(&a.session.sessionRecord, needsSync)
	a.server.mutex.Unlock()
	if needsSync {
		_ = write.waitForSync()
	}
}

func (a *captureAttempt) runCapture(ctx context.Context) (attemptResult, error) {
	state, err := a.server.options.Ledger.GetHold(ctx, a.session.terms)
	if err != nil {
		return resultFailed, err
	}
	switch {
	case a.session.isUnverified && !a.verifySession(state):
		return resultRead, nil
	case !state.IsOpen():
		return resultRead, a.resolveClosedHold(ctx, state)
	}
	return a.captureOpenHold(ctx, state)
}

// verifySession replaces what another network has proved by state. It reports whether the hold needs a capture or a resolution now.
func (a *captureAttempt) verifySession(state client.HoldState) (isDue bool) {
	a.updateSession(false, func(s *session) {
		switch {
		case state.IsOpen():
			s.Captured, s.ChargeReserve = min(s.terms.Amount-state.Remaining, s.getCapturableTotal()), state.ChargeReserve
			s.IsClosed, s.Uncollected, s.Unknown = false, 0, 0
			if s.Network != "" { // The transfers of another network cannot execute.
				s.Submitted, s.LastCaptures = s.Captured, nil
			}
		case s.Network != "" && !s.IsClosing && state.Payer.BlockTime < s.terms.Expiry: // A rollback may have undone its open.
			s.Captured, s.Submitted = 0, max(s.Submitted, s.Captured)
			a.closeSession("the network after a move lacks it")
		}
		s.Network, s.ProvedPayee, s.isUnverified = a.server.offer.Network, nil, false
		isDue = !s.IsClosed && (!state.IsOpen() || s.IsClosing || s.requiredTotal > s.Captured)
	})
	return isDue
}

// captureOpenHold keeps the fee of the last capture in the reserve. A capture that would leave less becomes the last.
func (a *captureAttempt) captureOpenHold(ctx context.Context, state client.HoldState) (_ attemptResult, err error) {
	s, session, terms, ledger := a.server, a.session, a.session.terms, a.server.options.Ledger
	s.mutex.Lock()
	session.ChargeReserve, session.Captured = state.ChargeReserve, max(session.Captured, min(terms.Amount-state.Remaining, session.getCapturableTotal()))
	s.updateClosing(session)
	session.isTotalFinal = session.isTotalFinal || s.capturer.schedule.isLastCaptureDue(session, time.Now())
	capture := client.Capture{Voucher: session.Voucher, MaxCaptured: session.getCapturableTotal(), IsFinal: session.isTotalFinal}
	s.mutex.Unlock()
	owed := protocol.Payment{Payee: s.offer.PayTo, Amount: state.GetCaptureLimit(terms, capture.MaxCaptured, 0)}
	if owed.Amount == 0 && !capture.IsFinal {
		return resultRead, nil
	}
	if owed.Amount > 0 {
		if capture.MaxCharge, err = a.getCharge(ctx, state, owed, capture.IsFinal); err != nil {
			return resultFailed, err
		}
	}
	if !capture.IsFinal && state.ChargeReserve < capture.MaxCharge+ledger.GetFees(1) {
		s.mutex.Lock()
		session.IsClosing = true
		isLastDue := s.capturer.schedule.isLastCaptureDue(session, time.Now())
		if s.mutex.Unlock(); isLastDue {
			return a.captureOpenHold(ctx, state)
		}
		return resultRead, nil
	}
	return resultCommitted, a.submitCapture(ctx, state, capture, owed)
}

// getCharge returns the MaxCharge of a capture. The last one exceeds the reserve only if the current prices do.
func (a *captureAttempt) getCharge(ctx context.Context, state client.HoldState, owed protocol.Payment, isFinal bool) (protocol.Amount, error) {
	ledger := a.server.options.Ledger
	if !isFinal {
		return ledger.GetRequiredCharge(ctx, owed)
	}
	charge, err := ledger.GetLimitedCharge(ctx, state.ChargeReserve, owed)
	if excess, isExcess := errors.AsType[*client.ChargeError](err); isExcess {
		return excess.Required, nil
	}
	return charge, err
}

// submitCapture pays what capture.MaxCharge leaves of owed. If that is nothing, it sends only the void of a final capture.
func (a *captureAttempt) submitCapture(ctx context.Context, state client.HoldState, capture client.Capture, owed protocol.Payment) (err error) {
	options, terms := a.server.options, a.session.terms
	var transfer *protocol.Transfer
	paid := state.GetCaptureLimit(terms, capture.MaxCaptured, capture.MaxCharge)
	if capture.Payments = []protocol.Payment{{Payee: owed.Payee, Amount: paid}}; paid > 0 {
		transfer, err = options.Ledger.NewCapture(options.CaptureKey, terms, capture)
	} else {
		transfer, err = options.Ledger.NewVoid(options.CaptureKey, terms)
	}
	if err != nil {
		return err
	}
	var previous protocol.Amount
	total := capture.MaxCaptured - (owed.Amount - paid)
	a.updateSession(true, func(s *session) { // The transfer may execute although its outcome stays unknown.
		if previous, s.Submitted = s.Submitted, max(s.Submitted, total); capture.IsFinal && paid > 0 {
			s.LastCaptures = append(s.LastCaptures[max(len(s.LastCaptures)+1-maxLastCaptures, 0):], codec.Encode(transfer))
		}
	})
	receipt, err := options.Ledger.SubmitAndWait(ctx, transfer, client.StatusCommitted, state.Payer.GetToken())
	switch {
	case err == nil:
		a.updateSession(false, func(s *session) { // If the record is lost, the next attempt reads the ledger.
			s.Captured, s.CaptureTime, s.ChargeReserve = max(s.Captured, total), time.Now(), state.ChargeReserve-min(state.ChargeReserve, capture.MaxCharge)
			if capture.IsFinal {
				s.Submitted = total
				a.closeSession("the charge of its last capture exceeded its reserve")
			}
		})
	case receipt.Status == client.StatusExpired || receipt.Status == client.StatusRejected:
		a.updateSession(false, func(s *session) { s.Submitted = previous })
	}
	return err
}

// resolveClosedHold takes a hold that state proves absent. The ledger has deleted its record, and so its captured total.
func (a *captureAttempt) resolveClosedHold(ctx context.Context, state client.HoldState) error {
	terms := a.session.terms
	a.server.mutex.Lock()
	transfers := slices.Clone(a.session.LastCaptures)
	a.server.mutex.Unlock()
	isCommitted, err := a.findCommittedTransfer(ctx, transfers)
	switch {
	case err != nil && (a.server.capturer.ctx.Err() != nil || state.Payer.BlockTime <= terms.Expiry.Add(protocol.ExecutionWindow)):
		return err
	case !isCommitted && state.Payer.BlockTime <= terms.OpenTime.Add(protocol.ExecutionWindow):
		return nil // After a restart, the read may be older than the open.
	}
	a.updateSession(true, func(s *session) {
		if isCommitted {
			s.Captured = max(s.Captured, s.Submitted)
		}
		a.closeSession("it has expired or another program has closed it before its last capture")
	})
	return nil
}

// findCommittedTransfer reports whether one of transfers is proved committed. It fails only if ctx ends first.
func (a *captureAttempt) findCommittedTransfer(ctx context.Context, transfers [][]byte) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(transfers))
	for _, encoding := range transfers {
		go func() {
			var transfer protocol.Transfer
			err := codec.Decode(encoding, &transfer)
			if err == nil {
				_, err = a.server.options.Ledger.SubmitAndWait(ctx, &transfer, client.StatusCommitted)
			}
			results <- err
		}()
	}
	for range transfers {
		if <-results == nil {
			return true, nil
		}
	}
	return false, ctx.Err()
}

// closeSession records each charge that is not proved captured as unknown or uncollected. The caller holds Server.mutex.
func (a *captureAttempt) closeSession(cause string) {
	s, logger := a.session, a.server.options.Logger
	charged := s.getCapturableTotal()
	captured, submitted := min(s.Captured, charged), min(max(s.Submitted, s.Captured), charged)
	s.Uncollected, s.Unknown, s.LastCaptures = charged-submitted, submitted-captured, nil
	s.IsClosed, s.IsClosing, s.isTotalFinal = true, true, true
	if s.Unknown > 0 {
		logger.Warn("a hold has closed while the outcome of its capture was unknown", "payer", s.terms.Payer, "amount", s.Unknown)
	}
	if s.Uncollected > 0 {
		logger.Error("charges of a hold were not collected", "payer", s.terms.Payer, "amount", s.Uncollected, "cause", cause)
	}
}
