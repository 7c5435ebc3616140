package probe

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// challengesPerTerm lets a member recover from one disturbed challenge.
	challengesPerTerm = 2
	// minChallengeInterval bounds the cost of probes in networks with very short terms.
	minChallengeInterval = 1500 * time.Millisecond
)

// Config holds the dependencies of a Service.
type Config struct {
	Loop       host.Host
	Self       protocol.ValidatorID
	Parameters protocol.Parameters
	// Difficulty is the number of extra hashes in each segment of a proof, the same on all validators.
	// Processes use the constant Difficulty. Simulations use 0, since computation takes no time there.
	Difficulty int
}

// Service answers probes, and sends them while the validator leads a term.
type Service struct {
	config Config
	root   *rootchain.State
	prober *prober // Of the latest term that this validator led, or nil.
	// challenged holds the time of the latest answer to each leader, for half an interval.
	challenged map[protocol.ValidatorID]time.Duration
}

// NewService returns a Service that is idle until ObserveRoot is called.
func NewService(config Config) *Service {
	s := &Service{config: config, challenged: make(map[protocol.ValidatorID]time.Duration)}
	host.Handle(config.Loop, s.handleRequest)
	host.Handle(config.Loop, func(from protocol.ValidatorID, response *Response) error {
		if s.prober == nil {
			return nil
		}
		return s.prober.handleResponse(from, response)
	})
	return s
}

// getInterval returns the time between two challenges to one member.
func (c *Config) getInterval() time.Duration {
	return max(c.Parameters.TermDuration/challengesPerTerm, minChallengeInterval)
}

// ObserveRoot takes each final root state, in order.
func (s *Service) ObserveRoot(root *rootchain.State) {
	s.root = root
	if s.prober != nil && s.prober.isCurrent(root) {
		return
	}
	if s.prober != nil {
		s.prober.stop()
	}
	for shard, record := range root.ListOpenShards() {
		if record.Term.Leader == s.config.Self {
			s.prober = startProber(&s.config, protocol.ShardID(shard), record.Term)
			return
		}
	}
}

// GetDelays returns VoteReport.Delays for committee, from the latest term that this validator led.
func (s *Service) GetDelays(committee *protocol.Committee) []uint16 {
	delays := make([]uint16, committee.Size())
	if s.prober != nil {
		for seat, id := range committee.Members {
			delays[seat] = s.prober.getDelay(id)
		}
	}
	return delays
}

func (s *Service) handleRequest(from protocol.ValidatorID, request *Request) error {
	if !request.IsChallenge {
		s.config.Loop.Send(&Response{Nonce: request.Nonce}, from)
	} else if s.admitChallenge(from) {
		s.config.Loop.Send(&Response{Nonce: request.Nonce, Proof: computeProof(request.Nonce, s.config.Difficulty)}, from)
	}
	return nil
}

// admitChallenge bounds the work that peers can demand: only this validator's leaders may challenge
// it, at no more than twice the regular rate.
func (s *Service) admitChallenge(from protocol.ValidatorID) bool {
	now := s.config.Loop.Elapsed()
	maps.DeleteFunc(s.challenged, func(_ protocol.ValidatorID, answered time.Duration) bool {
		return now-answered >= s.config.getInterval()/2
	})
	if _, isTooEarly := s.challenged[from]; isTooEarly || !s.isLedBy(from) {
		return false
	}
	s.challenged[from] = now
	return true
}

// isLedBy includes a successor term, whose leader may have seen it start first.
func (s *Service) isLedBy(leader protocol.ValidatorID) bool {
	isOwnTerm := func(term *rootchain.Term) bool {
		return term.Leader == leader && term.Committee.HasMember(s.config.Self)
	}
	return s.root != nil && slices.ContainsFunc(s.root.ListOpenShards(), func(record *rootchain.ShardRecord) bool {
		return isOwnTerm(&record.Term) || isOwnTerm(record.GetActiveTerm(record.Term.GetIndex()))
	})
}
