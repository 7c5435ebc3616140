package simplex

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// lookaheadRuns is how many runs before its own a leader must show that it is online.
	lookaheadRuns = 4
	// An upcoming leader that signed none of the last heartbeatCertificates sends a heartbeat. A member is
	// unresponsive after absenceCertificates, which leaves the heartbeat several round trips.
	heartbeatCertificates = 4
	absenceCertificates   = 2 * heartbeatCertificates
)

// runNumber counts the runs of an epoch from 1. View 0, the anchor, is in run 0.
type runNumber uint64

func getRun(view protocol.View) runNumber { return runNumber(view.GetRun()) }

func getRunEnd(view protocol.View) protocol.View {
	return protocol.View(getRun(view)) * protocol.RootRunLength
}

// schedule maps runs to leaders and tracks which members are reachable. Safety depends on none of
// its estimates: they only choose timeouts, collectors and relays.
type schedule struct {
	committee   *protocol.Committee
	leaders     []protocol.ValidatorID
	seats       map[protocol.ValidatorID]int
	run         runNumber
	isPenalized func(protocol.ValidatorID) bool
	// certificateCount is the clock of the members' activity, which stands still during a stall.
	certificateCount int
	// activeCounts holds, by seat, the certificateCount at the member's last message or signature.
	activeCounts []int
	// window holds the current run and the next lookaheadRuns.
	window map[runNumber]*upcomingRun
}

type upcomingRun struct {
	// heartbeatTime is when the run entered the window, so that its leader's heartbeat became due.
	heartbeatTime time.Duration
	hasResigned   bool
	// overrun is the time by which the leader's earlier views were late. It shortens the later ones.
	overrun time.Duration
}

func newSchedule(config *EpochConfig, isPenalized func(protocol.ValidatorID) bool) *schedule {
	s := &schedule{
		committee: config.Committee, leaders: config.Leaders, seats: map[protocol.ValidatorID]int{}, run: 1,
		isPenalized: isPenalized, certificateCount: absenceCertificates,
		activeCounts: make([]int, config.Committee.Size()), window: map[runNumber]*upcomingRun{},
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

// enterRun moves the window to run.
func (s *schedule) enterRun(run runNumber, now time.Duration) {
	s.run = run
	maps.DeleteFunc(s.window, func(old runNumber, _ *upcomingRun) bool { return old < run })
	for next := run; next <= run+lookaheadRuns; next++ {
		if s.window[next] == nil {
			s.window[next] = &upcomingRun{heartbeatTime: now}
		}
	}
}

func (s *schedule) markActive(member protocol.ValidatorID) {
	s.activeCounts[s.seats[member]] = s.certificateCount
}

func (s *schedule) recordCertificate(signers protocol.Bitmap) {
	s.certificateCount++
	for seat := range s.activeCounts {
		if signers.Has(seat) {
			s.activeCounts[seat] = s.certificateCount
		}
	}
}

// countMissedCertificates returns the number of certificates since member was last active.
func (s *schedule) countMissedCertificates(member protocol.ValidatorID) int {
	return s.certificateCount - s.activeCounts[s.seats[member]]
}

func (s *schedule) isResponsive(member protocol.ValidatorID) bool {
	return s.countMissedCertificates(member) < absenceCertificates
}

func (s *schedule) isLeaderPresent(run runNumber) bool {
	return s.isResponsive(s.getLeader(run)) && !s.isPenalized(s.getLeader(run))
}

// listLeaders returns the distinct leaders of runCount runs from firstRun. Penalized leaders' runs do not count.
func (s *schedule) listLeaders(firstRun runNumber, runCount int) []protocol.ValidatorID {
	var leaders []protocol.ValidatorID
	for run := firstRun; runCount > 0 && run < firstRun+runNumber(len(s.leaders)); run++ {
		if leader := s.getLeader(run); !s.isPenalized(leader) {
			leaders, runCount = appendDistinct(leaders, leader), runCount-1
		}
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
