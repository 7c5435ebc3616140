package x402

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// maxConcurrentCaptures bounds all attempts. A shard's own limit falls towards minConcurrentCaptures while its attempts fail.
	maxConcurrentCaptures = 256
	minConcurrentCaptures = 4
	// minAttemptTime keeps the attempts of an idle server from overstating its capacity.
	minAttemptTime = time.Second
	// capacityFactor is the time that the schedule allows for a capture, as a multiple of the measured one.
	capacityFactor = 2
	// costSampleCount is the number of attempts over which schedule.captureCost is averaged.
	costSampleCount = 64
	// releaseDelay is the time after its expiry by which a running ledger has released a hold.
	releaseDelay = time.Minute
)

var errBacklog = errors.New("the seller's captures are behind")

// priority orders the due captures.
type priority int

const (
	priorityOverdue  priority = iota // Only a stall can have kept it open. The latest expiry goes first, and shows whether one has.
	priorityUrgent                   // The expiry is near, given the captures before this one.
	priorityRepeated                 // The same after a failure, so that it cannot block the others.
	priorityPeriodic
	priorityReleased // Most likely it only reports a loss.
	priorityVoid
)

// captureState is the volatile part of a session's schedule.
type captureState struct {
	shard                  protocol.ShardID
	isCapturing, hasFailed bool
	// isUnverified is set while the record's Network is not the server's. A move with a rollback can have undone its captures.
	isUnverified bool
	// isInBacklog is set while schedule.backlog counts the session.
	isInBacklog bool
	attemptTime time.Time
	// requiredTotal is the value of Captured for which CaptureAll waits.
	requiredTotal protocol.Amount
	priority      priority
}

// shardWindow limits the attempts on one shard, so that a stalled or rate-limited one takes few slots.
type shardWindow struct {
	limit, attemptCount int
	// failureTime is the end of the first failed attempt since the latest success, or zero.
	failureTime time.Time
}

// schedule decides which capture is next, and which requests the server can still collect. It does no I/O. Server.mutex guards it.
//
// A hold with uncaptured charges needs one capture before its expiry. The schedule starts those captures by expiry, early
// enough to end one margin before it, and admits a request only if the whole backlog ends half a margin before it.
type schedule struct {
	interval, margin time.Duration
	queue            []*session
	windows          map[protocol.ShardID]*shardWindow
	attemptCount     int
	// backlog counts the holds with uncaptured charges or requests in flight.
	backlog int
	// captureCost is the inverse of the measured rate of captures.
	captureCost time.Duration
	// releasedExpiry is the latest expiry of a hold that was found closed after it.
	releasedExpiry protocol.Timestamp
}

func newSchedule(interval, margin time.Duration) *schedule {
	return &schedule{interval: interval, margin: margin, windows: map[protocol.ShardID]*shardWindow{}, captureCost: minAttemptTime / maxConcurrentCaptures}
}

func (s *schedule) getWindow(shard protocol.ShardID) *shardWindow {
	if s.windows[shard] == nil {
		s.windows[shard] = &shardWindow{limit: maxConcurrentCaptures}
	}
	return s.windows[shard]
}

func (s *schedule) getPlannedTime(captureCount int) time.Duration {
	return capacityFactor * time.Duration(captureCount) * s.captureCost
}

// hasCapacity reports whether admitRequest would accept a new hold, after pendingCount others and with a quarter of the margin to spare.
func (s *schedule) hasCapacity(terms *protocol.Hold, pendingCount int, now time.Time) bool {
	return s.getPlannedTime(s.backlog+pendingCount) <= terms.Expiry.Time().Sub(now)-s.margin/4*3
}

// admitRequest fails if the server may be unable to collect a further request of session.
func (s *schedule) admitRequest(session *session, now time.Time) error {
	if failureTime := s.getWindow(session.shard).failureTime; !failureTime.IsZero() && now.Sub(failureTime) > s.margin {
		return fmt.Errorf("%w: all on shard %d have failed for %s", errBacklog, session.shard, now.Sub(failureTime).Round(time.Second))
	}
	if planned := s.getPlannedTime(s.backlog); planned > session.terms.Expiry.Time().Sub(now)-s.margin/2 {
		return fmt.Errorf("%w: those of %d holds may take %s, which is too close to this hold's expiry", errBacklog, s.backlog, planned.Round(time.Second))
	}
	if !session.isInBacklog {
		session.isInBacklog, s.backlog = true, s.backlog+1
	}
	return nil
}

// isLastCaptureDue waits for the requests that are not charged yet, but not so long that a client could delay the capture beyond the expiry.
func (s *schedule) isLastCaptureDue(session *session, now time.Time) bool {
	return session.IsClosing && (session.reserved+session.unwritten == 0 || session.terms.Expiry.Time().Sub(now) < s.margin/2)
}

// isPeriodicCaptureDue spreads the fees of the reserve, but for the last, over the hold's remaining time and amount. The
// first half of the reserve also serves a hold whose requests have paused.
func (s *schedule) isPeriodicCaptureDue(session *session, fee protocol.Amount, now time.Time) bool {
	elapsed := now.Sub(session.CaptureTime)
	if elapsed < s.interval || fee == 0 {
		return elapsed >= s.interval
	}
	feeCount := session.ChargeReserve / fee
	if feeCount < 2 {
		return false
	}
	remainingTime := max(session.terms.Expiry.Time().Sub(session.CaptureTime)-s.margin, 0)
	return uint64(elapsed) >= uint64(remainingTime)/uint64(feeCount) ||
		session.getCapturableTotal()-session.Captured >= (session.terms.Amount-session.Captured)/feeCount ||
		now.Sub(session.requestTime) >= s.interval && session.ChargeReserve > session.terms.ChargeReserve/2
}

// planCaptures replaces the queue. It takes the sessions that are not proved closed, and reorders them.
func (s *schedule) planCaptures(sessions []*session, fee protocol.Amount, now time.Time) {
	slices.SortFunc(sessions, func(a, b *session) int { return cmp.Compare(a.terms.Expiry, b.terms.Expiry) })
	isOverdue := func(session *session) bool { return now.Sub(session.terms.Expiry.Time()) > releaseDelay }
	isReleased := func(session *session) bool { return isOverdue(session) && session.terms.Expiry <= s.releasedExpiry }
	urgentCount := 0
	s.backlog, s.queue = 0, nil
	for index, session := range sessions {
		if session.isInBacklog = !isReleased(session) && session.Charged+session.reserved > session.Captured; session.isInBacklog {
			if s.backlog++; s.getPlannedTime(s.backlog) > session.terms.Expiry.Time().Sub(now)-s.margin {
				urgentCount = index + 1
			}
		}
	}
	for index, session := range sessions {
		isLast, isOwing := s.isLastCaptureDue(session, now), session.getCapturableTotal() > session.Captured
		// The pause keeps a busy hold from taking the slots of those that expire after it.
		isUrgent := isLast || index < urgentCount && (session.hasFailed || now.Sub(session.attemptTime) >= min(s.interval, s.margin/4))
		switch {
		case session.isCapturing, !isOwing && !isLast && !session.isUnverified:
			continue
		case !isOwing && !session.isUnverified:
			session.priority = priorityVoid
		case isReleased(session):
			session.priority = priorityReleased
		case isUrgent && session.hasFailed:
			session.priority = priorityRepeated
		case isOverdue(session):
			session.priority = priorityOverdue
		case isUrgent:
			session.priority = priorityUrgent
		case session.hasFailed, session.isUnverified, session.requiredTotal > session.Captured, s.isPeriodicCaptureDue(session, fee, now):
			session.priority = priorityPeriodic
		default:
			continue
		}
		s.queue = append(s.queue, session)
	}
	slices.SortStableFunc(s.queue, func(a, b *session) int {
		switch {
		case a.priority != b.priority || a.priority == priorityUrgent:
			return cmp.Compare(a.priority, b.priority)
		case a.priority == priorityOverdue:
			return cmp.Compare(b.terms.Expiry, a.terms.Expiry)
		}
		return a.attemptTime.Compare(b.attemptTime)
	})
}

// startAttempt returns the next session that has a free slot, or nil.
func (s *schedule) startAttempt(now time.Time) *session {
	if s.attemptCount >= maxConcurrentCaptures {
		return nil
	}
	for index, session := range s.queue {
		if window := s.getWindow(session.shard); window.attemptCount < window.limit {
			copy(s.queue[1:], s.queue[:index])
			s.queue, s.attemptCount, window.attemptCount = s.queue[1:], s.attemptCount+1, window.attemptCount+1
			session.isCapturing, session.attemptTime = true, now
			return session
		}
	}
	return nil
}

// attemptResult is what an attempt shows about the ledger.
type attemptResult int

const (
	resultFailed attemptResult = iota
	resultRead                 // It has submitted nothing.
	resultCommitted
)

func (s *schedule) finishAttempt(session *session, result attemptResult, now time.Time) {
	window := s.getWindow(session.shard)
	s.attemptCount, window.attemptCount = s.attemptCount-1, window.attemptCount-1
	session.isCapturing, session.hasFailed = false, result == resultFailed
	if session.hasFailed {
		if window.limit = max(window.limit/2, minConcurrentCaptures); window.failureTime.IsZero() {
			window.failureTime = now
		}
		return
	}
	if result == resultRead && session.IsClosed && now.After(session.terms.Expiry.Time()) {
		s.releasedExpiry = max(s.releasedExpiry, session.terms.Expiry)
	}
	if result == resultCommitted {
		sample := max(now.Sub(session.attemptTime), minAttemptTime) / time.Duration(window.limit)
		s.captureCost += (sample - s.captureCost) / costSampleCount
	}
	window.limit, window.failureTime = min(window.limit+1, maxConcurrentCaptures), time.Time{}
}
