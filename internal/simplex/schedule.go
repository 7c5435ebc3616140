package simplex

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// lookaheadRuns is how many runs before its own a leader sends its heartbeat.
const lookaheadRuns = 4

// runNumber counts the runs of an epoch from 1. View 0, the anchor, is in run 0.
type runNumber uint64

func getRun(view protocol.View) runNumber { return runNumber(view.GetRun()) }

func getRunEnd(view protocol.View) protocol.View {
	return protocol.View(getRun(view)) * protocol.RootRunLength
}

// schedule maps runs to leaders and tracks which members are reachable. Safety depends on none of
// its estimates: they only choose timeouts, collectors and relays.
type schedule struct {
	committee *protocol.Committee
	leaders   []protocol.ValidatorID
	seats     map[protocol.ValidatorID]int
	run       runNumber
	// activeRuns holds, by seat, the last local run with a message or signature from the member.
	activeRuns []runNumber
	// window holds the current run and the next lookaheadRuns.
	window map[runNumber]*upcomingRun
}

type upcomingRun struct {
	// heartbeatTime is when the run entered the window, so that its leader's heartbeat became due.
	heartbeatTime time.Duration
	hasResigned   bool
}

func newSchedule(config *EpochConfig) *schedule {
	s := &schedule{
		committee: config.Committee, leaders: config.Leaders, seats: map[protocol.ValidatorID]int{}, run: 1,
		activeRuns: make([]runNumber, config.Committee.Size()), window: map[runNumber]*upcomingRun{},
	}
	for seat, member := range config.Committee.Members {
		s.seats[member] = seat
	}
	return s
}

func (s *schedule) getLeader(run runNumber) protocol.ValidatorID {
	return s.leaders[(run-1)%runNumber(len(s.leaders))]
}

func (s *schedule) isMember(id protocol.ValidatorID) bool {
	_, isMember := s.seats[id]
	return isMember
}

// enterRun moves the window to run, and returns the leaders whose heartbeats become due.
func (s *schedule) enterRun(run runNumber, now time.Duration) (dueLeaders []protocol.ValidatorID) {
	s.run = run
	maps.DeleteFunc(s.window, func(old runNumber, _ *upcomingRun) bool { return old < run })
	for next := run; next <= run+lookaheadRuns; next++ {
		if s.window[next] == nil {
			s.window[next] = &upcomingRun{heartbeatTime: now}
			dueLeaders = append(dueLeaders, s.getLeader(next))
		}
	}
	return dueLeaders
}

func (s *schedule) markActive(member protocol.ValidatorID) { s.activeRuns[s.seats[member]] = s.run }

func (s *schedule) markSignersActive(signers protocol.Bitmap) {
	for seat := range s.activeRuns {
		if signers.Has(seat) {
			s.activeRuns[seat] = s.run
		}
	}
}

// wasActive reports whether member was active in run or at most runCount runs before it.
func (s *schedule) wasActive(member protocol.ValidatorID, run, runCount runNumber) bool {
	activeRun := s.activeRuns[s.seats[member]]
	return activeRun > 0 && activeRun+runCount >= run
}

// isResponsive reports whether member was active in the current or the previous run.
func (s *schedule) isResponsive(member protocol.ValidatorID) bool {
	return s.wasActive(member, s.run, 1)
}

// isLeaderPresent reports whether the leader of run has been active since its heartbeat was due.
// One extra run allows for a heartbeat that overtakes the certificate that prompted it.
func (s *schedule) isLeaderPresent(run runNumber) bool {
	return s.wasActive(s.getLeader(run), run, lookaheadRuns+1)
}

// listLeaders returns the distinct leaders of runCount runs from firstRun.
func (s *schedule) listLeaders(firstRun runNumber, runCount int) []protocol.ValidatorID {
	var leaders []protocol.ValidatorID
	for offset := range runNumber(runCount) {
		leaders = appendDistinct(leaders, s.getLeader(firstRun+offset))
	}
	return leaders
}

// selectLeaders returns at most count distinct leaders from firstRun on, present ones first.
func (s *schedule) selectLeaders(firstRun runNumber, count int) []protocol.ValidatorID {
	var leaders []protocol.ValidatorID
	for run := firstRun; run <= s.run+lookaheadRuns; run++ {
		if s.isLeaderPresent(run) {
			leaders = appendDistinct(leaders, s.getLeader(run))
		}
	}
	leaders = appendDistinct(leaders, s.listLeaders(firstRun, count)...)
	return leaders[:min(count, len(leaders))]
}

// selectMembers returns the members that satisfy predicate, in seat order.
func (s *schedule) selectMembers(predicate func(protocol.ValidatorID) bool) []protocol.ValidatorID {
	return slices.DeleteFunc(slices.Clone(s.committee.Members), func(id protocol.ValidatorID) bool { return !predicate(id) })
}

func appendDistinct[T comparable](list []T, values ...T) []T {
	for _, value := range values {
		if !slices.Contains(list, value) {
			list = append(list, value)
		}
	}
	return list
}
