package rootengine

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/service/viewtrace"
	"github.com/salvora/salvora/protocol"
)

// lookaheadRuns is the number of upcoming leaders that collect votes when the leader does not. Members keep
// connections to them open.
const lookaheadRuns = 4

// epochState is what the components of one instance share.
type epochState struct {
	*environment
	config *EpochConfig
	chain  *simplex.Chain
	voter  *simplex.Voter
	tally  *simplex.Tally
	// peers are the members other than this validator.
	peers      []protocol.ValidatorID
	isReplaced bool
}

func (s *epochState) isStopped() bool { return s.isReplaced || s.chain.IsClosed() }

// startTimer runs callback after delay, unless the instance has stopped by then.
func (s *epochState) startTimer(delay time.Duration, callback func()) (cancel func()) {
	return s.loop.After(delay, func() {
		if !s.isStopped() {
			callback()
		}
	})
}

func (s *epochState) recordStep(view protocol.View, step viewtrace.Step) {
	s.trace.Record(s.chain.Epoch, view, step)
}

func (s *epochState) getRun() uint64 { return s.chain.GetView().GetRun() }

func (s *epochState) getLeader() protocol.ValidatorID { return s.chain.GetLeader(s.getRun()) }

// listLeaders returns the distinct leaders of runCount runs from firstRun. Penalized leaders' runs do not count.
func (s *epochState) listLeaders(firstRun uint64, runCount int) []protocol.ValidatorID {
	var leaders []protocol.ValidatorID
	for run := firstRun; runCount > 0 && run < firstRun+uint64(len(s.chain.Leaders)); run++ {
		if leader := s.chain.GetLeader(run); !s.application.IsPenalized(leader) {
			leaders, runCount = appendDistinct(leaders, leader), runCount-1
		}
	}
	return leaders
}

// listConnectedLeaders returns the leaders to which each member keeps a connection.
func (s *epochState) listConnectedLeaders() []protocol.ValidatorID {
	return s.listLeaders(s.getRun(), MonitorCount+2)
}

// listCollectors returns the leader and the upcoming leaders. In case all of those are down, isStalled adds
// two leaders that rotate with the wall clock. Collectors keep votes for the whole view, so members with wrong
// clocks agree within one cycle.
func (s *epochState) listCollectors(isStalled bool) []protocol.ValidatorID {
	collectors := appendDistinct(s.listLeaders(s.getRun()+1, lookaheadRuns), s.getLeader())
	if !isStalled {
		return collectors
	}
	rotation := uint64(s.loop.Now()) / uint64(s.parameters.RootTimeout.Milliseconds())
	return appendDistinct(collectors, s.chain.GetLeader(rotation), s.chain.GetLeader(rotation+1))
}

func (s *epochState) sendHighestCertificates(recipients ...protocol.ValidatorID) {
	s.loop.Send(&simplex.Certificates{Epoch: s.chain.Epoch, Certificates: s.chain.GetHighest()}, recipients...)
}

// deadlineTimer calls onExpiry at the deadline that hasPassed last received.
type deadlineTimer struct {
	state    *epochState
	onExpiry func()
	deadline time.Duration
	cancel   func()
}

// hasPassed reports whether deadline has passed, and otherwise sets the timer to it.
func (t *deadlineTimer) hasPassed(deadline time.Duration) bool {
	remaining := deadline - t.state.loop.Elapsed()
	if remaining > 0 && deadline != t.deadline {
		if t.cancel != nil {
			t.cancel()
		}
		t.deadline, t.cancel = deadline, t.state.startTimer(remaining, t.onExpiry)
	}
	return remaining <= 0
}

func appendDistinct[T comparable](list []T, values ...T) []T {
	for _, value := range values {
		if !slices.Contains(list, value) {
			list = append(list, value)
		}
	}
	return list
}
