package x402

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

const (
	// captureTick is the time between two searches for due captures.
	captureTick = time.Second
	// captureTimeout ends an attempt, so that the first one after a stall has a current anchor.
	captureTimeout = 10 * time.Second
	// maxConcurrentCaptures bounds captureAll.
	maxConcurrentCaptures = 256
)

// capturer moves the charges of a Server's sessions to the ledger. Each capture names the total that it reaches, so an
// attempt with an unknown outcome needs no record: at most one of it and its repetition executes.
type capturer struct {
	server   *Server
	cancel   context.CancelFunc
	routines sync.WaitGroup
}

func startCapturer(server *Server) *capturer {
	ctx, cancel := context.WithCancel(context.Background())
	c := &capturer{server: server, cancel: cancel}
	c.routines.Go(func() {
		for ticks := time.Tick(captureTick); ; {
			select {
			case <-ticks:
				c.startDueCaptures(ctx)
			case <-ctx.Done():
				return
			}
		}
	})
	return c
}

func (c *capturer) stop() {
	c.cancel()
	c.routines.Wait()
}

func (c *capturer) startDueCaptures(ctx context.Context) {
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, session := range s.sessions {
		if session.IsClosed {
			if time.Now().After(session.terms.Expiry.Time()) {
				delete(s.sessions, session.Hold)
				s.store.deleteRecord(session.Hold)
			}
			continue
		}
		isIdle := len(session.inFlight) == 0
		session.isClosing = session.isClosing || s.isExpiring(session.terms) || isIdle && session.Charged == session.terms.Amount
		// A client that keeps a request open must not delay the last capture beyond the expiry.
		isFinal := session.isClosing && (isIdle || time.Until(session.terms.Expiry.Time()) < s.options.CaptureMargin/2)
		if session.isCapturing || !isFinal && (session.getCapturableTotal(false) <= session.captured || time.Since(session.captureTime) < s.options.CaptureInterval) {
			continue
		}
		session.isCapturing, session.captureTime = true, time.Now()
		c.routines.Go(func() {
			// The reserve keeps one fee for the last capture.
			if err := c.captureSession(ctx, session, isFinal, 2*s.options.Ledger.GetFees(1)); err != nil && ctx.Err() == nil {
				s.options.Logger.Warn("capture failed, and will be repeated", "payer", session.terms.Payer, "error", err)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			session.isCapturing = false
		})
	}
}

func (c *capturer) captureAll(ctx context.Context) error {
	c.server.mutex.Lock()
	sessions := slices.Collect(maps.Values(c.server.sessions))
	c.server.mutex.Unlock()
	var captures errgroup.Group
	captures.SetLimit(maxConcurrentCaptures)
	for _, session := range sessions {
		captures.Go(func() error {
			for ticks := time.Tick(captureTick); ; {
				err := c.captureSession(ctx, session, false, 0)
				if err == nil {
					return nil
				}
				select {
				case <-ticks:
				case <-ctx.Done():
					return errors.Join(ctx.Err(), err)
				}
			}
		})
	}
	return captures.Wait()
}

// captureSession makes one attempt to raise the hold's captured total to the session's charges. Unless isFinal, it skips a
// hold whose charge reserve is below minReserve.
func (c *capturer) captureSession(ctx context.Context, session *session, isFinal bool, minReserve protocol.Amount) error {
	s, terms := c.server, session.terms
	ctx, cancel := context.WithTimeout(ctx, captureTimeout)
	defer cancel()
	s.mutex.Lock()
	charged, voucher, isClosed, write := session.getCapturableTotal(isFinal), session.Voucher, session.IsClosed, s.store.queueRecord(&session.sessionRecord, true)
	s.mutex.Unlock()
	if isClosed {
		return nil
	}
	if err := write.waitForWrite(); err != nil && !isFinal { // Without a disk, a last capture still saves the revenue.
		return err
	}
	state, err := s.options.Ledger.GetHold(ctx, terms)
	switch {
	case err != nil:
		return err
	case !state.IsOpen() && state.Payer.BlockTime <= terms.OpenTime.Add(protocol.ExecutionWindow):
		return client.ErrHoldNotOpen // After a restart, the read may be older than the open.
	case !state.IsOpen():
		return c.closeSession(session)
	case !isFinal && state.ChargeReserve < minReserve:
		return nil
	}
	transfer, err := c.newTransfer(ctx, terms, state, client.Capture{Voucher: voucher, MaxCaptured: charged, IsFinal: isFinal})
	if transfer != nil && err == nil {
		_, err = s.options.Ledger.SubmitAndWait(ctx, transfer, client.StatusCommitted, state.Payer.GetToken())
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	session.captured = max(session.captured, charged)
	s.mutex.Unlock()
	if isFinal || charged == terms.Amount && transfer != nil {
		return c.closeSession(session)
	}
	return nil
}

// newTransfer returns the transfer that pays all that capture allows. If that is nothing, it returns a void, or nil.
func (c *capturer) newTransfer(ctx context.Context, terms *protocol.Hold, state client.HoldState, capture client.Capture) (_ *protocol.Transfer, err error) {
	options := &c.server.options
	payment := protocol.Payment{Payee: c.server.offer.PayTo, Amount: state.GetCaptureLimit(terms, capture.MaxCaptured, options.Ledger.GetFees(1))}
	if payment.Amount > 0 {
		if capture.MaxCharge, err = options.Ledger.GetRequiredCharge(ctx, payment); err != nil {
			return nil, err
		}
		payment.Amount = state.GetCaptureLimit(terms, capture.MaxCaptured, capture.MaxCharge)
	}
	switch {
	case payment.Amount > 0:
		capture.Payments = []protocol.Payment{payment}
		return options.Ledger.NewCapture(options.CaptureKey, terms, capture)
	case capture.IsFinal:
		return options.Ledger.NewVoid(options.CaptureKey, terms)
	}
	return nil, nil
}

func (c *capturer) closeSession(session *session) error {
	s := c.server
	s.mutex.Lock()
	if session.Charged > session.captured && time.Now().After(session.terms.Expiry.Time()) {
		s.options.Logger.Error("a hold has expired, possibly before its last capture", "payer", session.terms.Payer, "charged", session.Charged)
	}
	session.IsClosed, session.isClosing = true, true
	write := s.store.queueRecord(&session.sessionRecord, true)
	s.mutex.Unlock()
	return write.waitForWrite()
}
