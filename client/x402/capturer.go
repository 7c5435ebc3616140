package x402

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// captureTick is the time between two searches for due captures, and between two syncs of the charges.
	captureTick = time.Second
	// captureTimeout ends an attempt, so that the first one after a stall has a current anchor.
	captureTimeout = 10 * time.Second
	// completionTick is the time between two checks of captureAll.
	completionTick = 20 * time.Millisecond
)

// capturer runs the attempts that its schedule selects. Server.mutex guards schedule and failure.
type capturer struct {
	server   *Server
	ctx      context.Context
	cancel   context.CancelFunc
	routines sync.WaitGroup
	schedule *schedule
	// failure is the error of the latest attempt that has failed.
	failure error
}

func startCapturer(server *Server) *capturer {
	c := &capturer{server: server, schedule: newSchedule(server.options.CaptureInterval, server.options.CaptureMargin)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	repeatTask := func(runTask func()) {
		c.routines.Go(func() {
			for ticks := time.Tick(captureTick); ; {
				select {
				case <-ticks:
					runTask()
				case <-c.ctx.Done():
					return
				}
			}
		})
	}
	repeatTask(c.planCaptures)
	// An idle server must learn of an upgrade too. The next tick repeats a failed read.
	repeatTask(func() { _ = server.options.Ledger.RefreshPrices(c.ctx) })
	repeatTask(func() {
		server.queueFinished(captureTick)
		server.store.flushRecords()
	})
	return c
}

func (c *capturer) stop() {
	c.server.mutex.Lock() // No attempt starts afterwards.
	c.cancel()
	c.server.mutex.Unlock()
	c.routines.Wait()
}

func (c *capturer) planCaptures() {
	s, now := c.server, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	open := make([]*session, 0, len(s.sessions))
	for _, session := range s.sessions {
		if !session.IsClosed || session.isUnverified {
			s.updateClosing(session)
			open = append(open, session)
		} else if now.After(session.terms.Expiry.Time()) && session.Uncollected == 0 && session.Unknown == 0 && len(session.inFlight) == 0 {
			delete(s.sessions, session.Hold)
			s.store.deleteRecord(session.Hold)
		}
	}
	c.schedule.planCaptures(open, s.options.Ledger.GetFees(1), now)
	c.startAttempts()
}

// startAttempts fills the free slots. The caller holds Server.mutex.
func (c *capturer) startAttempts() {
	for c.ctx.Err() == nil {
		session := c.schedule.startAttempt(time.Now())
		if session == nil {
			return
		}
		c.routines.Go(func() { c.runAttempt(session) })
	}
}

func (c *capturer) runAttempt(session *session) {
	ctx, cancel := context.WithTimeout(c.ctx, captureTimeout)
	defer cancel()
	s := c.server
	result, err := (&captureAttempt{server: s, session: session}).runCapture(ctx)
	if err != nil && c.ctx.Err() == nil {
		s.options.Logger.Warn("capture failed, and will be repeated", "payer", session.terms.Payer, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		result, c.failure = resultFailed, err
	}
	c.schedule.finishAttempt(session, result, time.Now())
	c.startAttempts()
}

func (c *capturer) captureAll(ctx context.Context) error {
	s := c.server
	type requirement struct {
		session *session
		total   protocol.Amount
	}
	var pending []requirement
	s.mutex.Lock()
	for _, session := range s.sessions {
		session.requiredTotal = session.getCapturableTotal()
		pending = append(pending, requirement{session, session.requiredTotal})
	}
	c.failure = nil
	s.mutex.Unlock()
	c.planCaptures()
	for ticks := time.Tick(completionTick); ; {
		s.mutex.Lock()
		now := time.Now()
		pending = slices.DeleteFunc(pending, func(r requirement) bool {
			return !r.session.isUnverified && (r.session.IsClosed || r.session.Captured >= r.total && !c.schedule.isLastCaptureDue(r.session, now))
		})
		failure := c.failure
		s.mutex.Unlock()
		if len(pending) == 0 {
			return c.reportLosses()
		}
		select {
		case <-ticks:
		case <-c.ctx.Done():
			return fmt.Errorf("the captures of %d holds are pending: %w", len(pending), os.ErrClosed)
		case <-ctx.Done():
			return errors.Join(fmt.Errorf("the captures of %d holds are pending: %w", len(pending), ctx.Err()), failure, c.reportLosses())
		}
	}
}

// reportLosses returns each loss once. After a crash it may return one again.
func (c *capturer) reportLosses() (err error) {
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var uncollected, unknown protocol.Amount
	for _, session := range s.sessions {
		if session.Uncollected > 0 || session.Unknown > 0 {
			uncollected += min(session.Uncollected, protocol.MaxAmount-uncollected)
			unknown += min(session.Unknown, protocol.MaxAmount-unknown)
			session.Uncollected, session.Unknown = 0, 0
			s.store.queueRecord(&session.sessionRecord, false)
		}
	}
	if uncollected > 0 {
		err = fmt.Errorf("%w: up to %d in total", ErrUncollected, uncollected)
	}
	if unknown > 0 {
		err = errors.Join(err, fmt.Errorf("%w: %d in total", ErrCollectionUnknown, unknown))
	}
	return err
}
