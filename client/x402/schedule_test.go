package x402

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// simulatedSeller runs a schedule with the default settings against a ledger that commits rate captures a second.
type simulatedSeller struct {
	*schedule
	now       time.Time
	rate      int
	isStalled func(*session) bool
	sessions  []*session
	attempts  []*session
	// lostCount counts the holds with uncaptured charges at their expiry.
	lostCount int
}

func newSimulatedSeller(rate int) *simulatedSeller {
	return &simulatedSeller{schedule: newSchedule(DefaultCaptureInterval, DefaultCaptureMargin), now: time.Unix(1<<30, 0), rate: rate, isStalled: func(*session) bool { return false }}
}

func (s *simulatedSeller) addHold(duration time.Duration, shard protocol.ShardID) *session {
	terms := &protocol.Hold{Amount: 1 << 30, ChargeReserve: 8, Expiry: protocol.NewTimestamp(s.now.Add(duration))}
	added := &session{terms: terms, sessionRecord: sessionRecord{CaptureTime: s.now, ChargeReserve: 8}, captureState: captureState{shard: shard}}
	s.sessions = append(s.sessions, added)
	return added
}

func (s *simulatedSeller) serveRequest(session *session) bool {
	isAdmitted := !session.IsClosing && s.admitRequest(session, s.now) == nil
	if isAdmitted {
		session.Charged, session.requestTime = session.Charged+5, s.now
	}
	return isAdmitted
}

func (s *simulatedSeller) runSecond() {
	s.now = s.now.Add(time.Second)
	s.sessions = slices.DeleteFunc(s.sessions, func(session *session) bool {
		remaining := session.terms.Expiry.Time().Sub(s.now)
		if session.IsClosing = remaining < s.margin || session.ChargeReserve < 2; remaining < 0 && session.Charged > session.Captured {
			s.lostCount++
		}
		return session.IsClosed || remaining < 0
	})
	s.planCaptures(s.sessions, 1, s.now)
	commitCount := 0
	s.attempts = slices.DeleteFunc(s.attempts, func(session *session) bool {
		switch {
		case commitCount < s.rate && !s.isStalled(session):
			session.Captured, session.CaptureTime, session.IsClosed = session.Charged, s.now, session.IsClosing
			session.ChargeReserve, commitCount = session.ChargeReserve-1, commitCount+1
			s.finishAttempt(session, resultCommitted, s.now)
		case s.now.Sub(session.attemptTime) >= captureTimeout:
			s.finishAttempt(session, resultFailed, s.now)
		}
		return !session.isCapturing
	})
	for session := s.startAttempt(s.now); session != nil; session = s.startAttempt(s.now) {
		if !session.IsClosed {
			s.attempts = append(s.attempts, session)
		} else {
			s.finishAttempt(session, resultRead, s.now)
		}
	}
}

func TestScheduleCollectsAllThatItAdmits(t *testing.T) {
	t.Parallel()
	seller, servedCount := newSimulatedSeller(5), 0
	for second := 0; second < 600 || len(seller.sessions) > 0; second++ {
		for index := 0; index < 20 && second < 600; index++ {
			if seller.serveRequest(seller.addHold(15*time.Minute, 0)) {
				servedCount++
			} else {
				seller.sessions = seller.sessions[:len(seller.sessions)-1]
			}
		}
		seller.runSecond()
		require.LessOrEqual(t, len(seller.attempts), maxConcurrentCaptures)
	}
	require.Zero(t, seller.lostCount)
	require.Greater(t, servedCount, 600*seller.rate)
}

func TestStalledShardDelaysNoOtherAndEndsItsOwnRequests(t *testing.T) {
	t.Parallel()
	seller := newSimulatedSeller(100)
	seller.isStalled = func(session *session) bool { return session.shard == 0 }
	for range 1000 {
		require.True(t, seller.serveRequest(seller.addHold(time.Hour, 0)))
	}
	stalled, healthy := seller.sessions[0], seller.addHold(2*time.Hour, 1)
	require.True(t, seller.serveRequest(healthy))
	for range DefaultCaptureInterval/time.Second + 2*captureTimeout/time.Second {
		seller.runSecond()
	}
	require.Equal(t, healthy.Charged, healthy.Captured)
	require.True(t, seller.serveRequest(stalled))
	for range DefaultCaptureMargin / time.Second {
		seller.runSecond()
	}
	require.Equal(t, []bool{false, true}, []bool{seller.serveRequest(stalled), seller.serveRequest(healthy)})
}

func TestCapturesContinueForTheWholeLifeOfAHold(t *testing.T) {
	t.Parallel()
	seller := newSimulatedSeller(1)
	hold := seller.addHold(24*time.Hour, 0)
	for !hold.IsClosed {
		seller.serveRequest(hold)
		seller.runSecond()
		require.Less(t, seller.now.Sub(hold.CaptureTime), 24*time.Hour/8)
	}
	require.Equal(t, hold.Charged, hold.Captured)
	require.Greater(t, hold.Charged, protocol.Amount(5*20*3600))
}
