package probe

import (
	"math"
	"time"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// notMeasured exceeds every measured duration.
const notMeasured = time.Duration(math.MaxInt64)

// step is the request of a probe that awaits its response. A ping on each side of the challenge makes
// it unlikely that one burst of queueing inflates the round trip but not the challenge.
type step uint8

const (
	stepIdle step = iota
	stepFirstPing
	stepChallenge
	stepLastPing
)

// measurement is what a leader knows about one member. It keeps minima, because queueing and
// retransmission only ever add delay.
type measurement struct {
	step  step
	nonce uint64
	sent  time.Duration

	pingTime, challengeTime time.Duration
	hasTimedOut             bool
	hasWrongProof           bool
}

// prober probes the members of one term in turn, so that their responses do not queue at the leader.
type prober struct {
	config       *Config
	shard        protocol.ShardID
	term         rootchain.Term
	measurements []measurement // By seat.
	stop         func()
}

func startProber(config *Config, shard protocol.ShardID, term rootchain.Term) *prober {
	seatCount := term.Committee.Size()
	s := &prober{config: config, shard: shard, term: term, measurements: make([]measurement, seatCount)}
	for seat := range s.measurements {
		s.measurements[seat] = measurement{pingTime: notMeasured, challengeTime: notMeasured}
	}
	seat := config.Loop.Random().IntN(seatCount)
	s.stop = host.Repeat(config.Loop, config.getInterval()/time.Duration(seatCount), func() {
		seat = (seat + 1) % seatCount
		s.startProbe(seat)
	})
	return s
}

func (s *prober) isCurrent(root *rootchain.State) bool {
	return root.Shards[s.shard].Term.GetIndex() == s.term.GetIndex()
}

func (s *prober) isOverdue(m *measurement) bool {
	return m.step != stepIdle && s.config.Loop.Elapsed()-m.sent >= s.config.Parameters.LeaderTimeout
}

// startProbe lets a slow member finish its previous probe, unless a response is overdue.
func (s *prober) startProbe(seat int) {
	m := &s.measurements[seat]
	if s.isOverdue(m) {
		m.step, m.hasTimedOut = stepIdle, true
	}
	if m.step == stepIdle && s.term.Committee.Members[seat] != s.config.Self {
		s.sendNextRequest(seat)
	}
}

func (s *prober) sendNextRequest(seat int) {
	m, loop := &s.measurements[seat], s.config.Loop
	m.step, m.nonce, m.sent = m.step+1, loop.Random().Uint64(), loop.Elapsed()
	loop.Send(&Request{Nonce: m.nonce, IsChallenge: m.step == stepChallenge}, s.term.Committee.Members[seat])
}

func (s *prober) handleResponse(from protocol.ValidatorID, response *Response) (err error) {
	seat, isMember := s.term.Committee.FindSeat(from)
	if !isMember {
		return nil
	}
	m := &s.measurements[seat]
	if m.step == stepIdle || response.Nonce != m.nonce {
		return nil
	}
	if elapsed := s.config.Loop.Elapsed() - m.sent; m.step == stepChallenge {
		err = verifyProof(m.nonce, response.Proof, s.config.Difficulty, s.config.Loop.Random())
		m.challengeTime, m.hasWrongProof = min(m.challengeTime, elapsed), m.hasWrongProof || err != nil
	} else {
		m.pingTime = min(m.pingTime, elapsed)
	}
	if m.step == stepLastPing {
		m.step = stepIdle
	} else {
		s.sendNextRequest(seat)
	}
	return err
}

func (s *prober) getDelay(id protocol.ValidatorID) uint16 {
	seat, isMember := s.term.Committee.FindSeat(id)
	if !isMember {
		return reputation.NoDelay
	}
	switch m := &s.measurements[seat]; {
	case m.hasWrongProof, m.challengeTime == notMeasured && (m.hasTimedOut || s.isOverdue(m)):
		return reputation.MaxDelay
	case m.challengeTime == notMeasured, m.challengeTime <= m.pingTime: // Queueing has distorted the pings.
		return reputation.NoDelay
	default:
		return reputation.EncodeDelay(m.challengeTime - m.pingTime)
	}
}
