package x402

import (
	"context"
	"errors"
	"fmt"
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

// errLastCapture defers a capture until the hold's requests have ended.
var errLastCapture = errors.New("the reserve covers only the last capture, which waits for the requests in flight")

// capturer moves the charges of a Server's sessions to the ledger. Each capture names the total that it reaches, so an
// attempt with an unknown outcome can be repeated: at most one of it and its repetition executes.
type capturer struct {
	server   *Server
	cancel   context.CancelFunc
	routines sync.WaitGroup
	// uncollected and unknown sum the losses and the unknown outcomes that captureAll has yet to report. Server.mutex guards them.
	uncollected, unknown protocol.Amount
}

func startCapturer(server *Server) *capturer {
	ctx, cancel := context.WithCancel(context.Background())
	c := &capturer{server: server, cancel: cancel}
	repeatTask := func(runTask func()) {
		for ticks := time.Tick(captureTick); ; {
			select {
			case <-ticks:
				runTask()
			case <-ctx.Done():
				return
			}
		}
	}
	c.routines.Go(func() { repeatTask(func() { c.startDueCaptures(ctx) }) })
	// An idle server must learn of an upgrade too. The next tick repeats a failed read.
	c.routines.Go(func() { repeatTask(func() { _ = server.options.Ledger.RefreshPrices(ctx) }) })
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
		isDue := c.isLastCaptureDue(session) || session.getCapturableTotal(false) > session.Captured && time.Since(session.captureTime) >= s.options.CaptureInterval
		if session.isCapturing || !isDue {
			continue
		}
		session.isCapturing, session.captureTime = true, time.Now()
		c.routines.Go(func() {
			if err := c.captureSession(ctx, session, true); err != nil && !errors.Is(err, errLastCapture) && ctx.Err() == nil {
				s.options.Logger.Warn("capture failed, and will be repeated", "payer", session.terms.Payer, "error", err)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			session.isCapturing = false
		})
	}
}

// isLastCaptureDue may set session.IsClosing. The caller holds Server.mutex.
func (c *capturer) isLastCaptureDue(session *session) bool {
	isIdle := len(session.inFlight) == 0
	session.IsClosing = session.IsClosing || isIdle && session.Charged == session.terms.Amount
	c.server.updateClosing(session)
	// A client that keeps a request open must not delay the last capture beyond the expiry.
	return session.IsClosing && (isIdle || time.Until(session.terms.Expiry.Time()) < c.server.options.CaptureMargin/2)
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
				err := c.captureSession(ctx, session, false)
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
	err := captures.Wait()
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	if c.uncollected > 0 {
		err, c.uncollected = errors.Join(err, fmt.Errorf("%w: up to %d in total", ErrUncollected, c.uncollected)), 0
	}
	if c.unknown > 0 {
		err, c.unknown = errors.Join(err, fmt.Errorf("%w: %d in total", ErrCollectionUnknown, c.unknown)), 0
	}
	return err
}

// captureSession makes one attempt to raise the hold's captured total to the session's charges. The reserve must always cover
// the last capture. One that would leave less becomes the last, unless canDefer is set and the reserve covers it later.
func (c *capturer) captureSession(ctx context.Context, session *session, canDefer bool) error {
	s, terms := c.server, session.terms
	if err := session.captureLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer session.captureLock.Release(1)
	ctx, cancel := context.WithTimeout(ctx, captureTimeout)
	defer cancel()
	s.mutex.Lock()
	if session.IsClosed {
		s.mutex.Unlock()
		return nil
	}
	isFinal := c.isLastCaptureDue(session)
	capture := client.Capture{Voucher: session.Voucher, MaxCaptured: session.getCapturableTotal(isFinal), IsFinal: isFinal}
	write := s.store.queueRecord(&session.sessionRecord, true)
	s.mutex.Unlock()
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
	}
	owed := protocol.Payment{Payee: s.offer.PayTo, Amount: state.GetCaptureLimit(terms, capture.MaxCaptured, 0)}
	if owed.Amount > 0 {
		if capture.MaxCharge, err = c.getCharge(ctx, state, owed, isFinal); err != nil {
			return err
		}
		if !isFinal && state.ChargeReserve < capture.MaxCharge+s.options.Ledger.GetFees(1) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if session.ChargeReserve = state.ChargeReserve; canDefer && state.ChargeReserve >= capture.MaxCharge {
				return nil
			}
			session.IsClosing = true
			return errLastCapture
		}
	}
	return c.sendCapture(ctx, session, state, capture, owed)
}

// getCharge returns the MaxCharge of a capture. The last one exceeds the reserve only if the current prices do.
func (c *capturer) getCharge(ctx context.Context, state client.HoldState, owed protocol.Payment, isFinal bool) (protocol.Amount, error) {
	ledger := c.server.options.Ledger
	if !isFinal {
		return ledger.GetRequiredCharge(ctx, owed)
	}
	charge, err := ledger.GetLimitedCharge(ctx, state.ChargeReserve, owed)
	if excess, isExcess := errors.AsType[*client.ChargeError](err); isExcess {
		return excess.Required, nil
	}
	return charge, err
}

// sendCapture pays what capture.MaxCharge leaves of owed. If that is nothing, it sends only the void of a final capture.
func (c *capturer) sendCapture(ctx context.Context, session *session, state client.HoldState, capture client.Capture, owed protocol.Payment) (err error) {
	s, ledger := c.server, c.server.options.Ledger
	var transfer *protocol.Transfer
	paid := state.GetCaptureLimit(session.terms, capture.MaxCaptured, capture.MaxCharge)
	if capture.Payments = []protocol.Payment{{Payee: owed.Payee, Amount: paid}}; paid > 0 {
		transfer, err = ledger.NewCapture(s.options.CaptureKey, session.terms, capture)
	} else if capture.IsFinal {
		transfer, err = ledger.NewVoid(s.options.CaptureKey, session.terms)
	}
	if transfer != nil && err == nil {
		err = c.submitCapture(ctx, session, transfer, capture, owed.Amount-paid, state.Payer.GetToken())
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	session.Captured, session.ChargeReserve = capture.MaxCaptured, state.ChargeReserve-min(state.ChargeReserve, capture.MaxCharge)
	s.store.queueRecord(&session.sessionRecord, false) // If it is lost, the next attempt reads both from the ledger.
	s.mutex.Unlock()
	if capture.IsFinal {
		return c.closeSession(session)
	}
	return nil
}

// submitCapture first records what transfer collects, because it may execute although its outcome stays unknown.
func (c *capturer) submitCapture(ctx context.Context, session *session, transfer *protocol.Transfer, capture client.Capture, shortfall protocol.Amount, after protocol.Token) error {
	s := c.server
	s.mutex.Lock()
	previous := session.Submitted
	session.Submitted, session.shortfall = max(previous, capture.MaxCaptured-shortfall), shortfall
	write := s.store.queueRecord(&session.sessionRecord, true)
	s.mutex.Unlock()
	if err := write.waitForWrite(); err != nil && !capture.IsFinal {
		return err
	}
	receipt, err := s.options.Ledger.SubmitAndWait(ctx, transfer, client.StatusCommitted, after)
	if receipt.Status == client.StatusExpired || receipt.Status == client.StatusRejected {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		session.Submitted = previous // The next attempt stores it.
	}
	return err
}

// closeSession takes a session whose hold is no longer open, and reports its loss and the charges with an unknown outcome.
func (c *capturer) closeSession(session *session) error {
	s := c.server
	s.mutex.Lock()
	loss, cause := session.shortfall, "the charge of its last capture exceeded its reserve"
	if session.Charged > session.Captured && (!session.IsClosing || time.Now().After(session.terms.Expiry.Time())) {
		// The ledger has deleted the hold's record, so no read shows whether a submitted capture has executed.
		submitted := min(max(session.Submitted, session.Captured), session.Charged)
		loss, cause = session.Charged-submitted, "it has expired or another program has closed it before its last capture"
		if unknown := submitted - session.Captured; unknown > 0 {
			c.unknown += min(unknown, protocol.MaxAmount-c.unknown)
			s.options.Logger.Warn("a hold has closed while the outcome of its capture was unknown", "payer", session.terms.Payer, "amount", unknown)
		}
	}
	if loss > 0 {
		c.uncollected += min(loss, protocol.MaxAmount-c.uncollected)
		s.options.Logger.Error("charges of a hold were not collected", "payer", session.terms.Payer, "amount", loss, "cause", cause)
	}
	session.IsClosed, session.IsClosing = true, true
	write := s.store.queueRecord(&session.sessionRecord, true)
	s.mutex.Unlock()
	return write.waitForWrite()
}
