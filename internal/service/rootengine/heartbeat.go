package rootengine

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// successorCount is the number of upcoming leaders that send heartbeats, and collect the votes of a small root.
const successorCount = 2

// heartbeatMonitor tracks, by the local clock, which upcoming leaders are online. Any message is a heartbeat.
// Only a leader's own messages count, so no other validator can make it seem absent.
type heartbeatMonitor struct {
	*epochState
	messageTimes map[protocol.ValidatorID]time.Duration
	// deadlines holds, by run, the time from which the leader is absent unless it sends a message.
	deadlines map[uint64]heartbeatDeadline
}

// heartbeatDeadline expects a message between startTime and endTime.
type heartbeatDeadline struct{ startTime, endTime time.Duration }

func newHeartbeatMonitor(state *epochState) *heartbeatMonitor {
	return &heartbeatMonitor{epochState: state, messageTimes: map[protocol.ValidatorID]time.Duration{}, deadlines: map[uint64]heartbeatDeadline{}}
}

func (s *epochState) isSuccessor(member protocol.ValidatorID) bool {
	return slices.Contains(s.listLeaders(s.getRun()+1, successorCount), member)
}

// exchangeHeartbeats sends a heartbeat if this member is a successor, and expects one from each successor.
// Every member calls it at the same events, but a successor may see the event earlier or later.
func (m *heartbeatMonitor) exchangeHeartbeats() {
	if m.isSuccessor(m.self) {
		m.loop.Send(&simplex.Certificates{Epoch: m.chain.Epoch}, m.peers...)
	}
	now, currentRun := m.loop.Elapsed(), m.getRun()
	maps.DeleteFunc(m.deadlines, func(run uint64, _ heartbeatDeadline) bool { return run < currentRun })
	for run := currentRun + 1; run <= currentRun+successorCount; run++ {
		if _, isOwed := m.findDeadline(run); !isOwed {
			m.deadlines[run] = heartbeatDeadline{now - m.timeout.current/2, now + m.timeout.current/2}
		}
	}
}

// findDeadline returns the time from which the leader of run is absent, if it owes a heartbeat.
func (m *heartbeatMonitor) findDeadline(run uint64) (endTime time.Duration, isOwed bool) {
	leader := m.chain.GetLeader(run)
	deadline, isExpected := m.deadlines[run]
	messageTime, hasMessage := m.messageTimes[leader]
	return deadline.endTime, isExpected && leader != m.self && (!hasMessage || messageTime < deadline.startTime)
}

// selectLeaders returns at most count distinct leaders from firstRun on. Absent leaders' runs do not count.
func (m *heartbeatMonitor) selectLeaders(firstRun uint64, count int) []protocol.ValidatorID {
	var absent []protocol.ValidatorID
	for run := firstRun; run <= m.getRun()+successorCount; run++ {
		if deadline, isOwed := m.findDeadline(run); isOwed && m.loop.Elapsed() >= deadline {
			absent = append(absent, m.chain.GetLeader(run))
		}
	}
	leaders := slices.DeleteFunc(m.listLeaders(firstRun, count+len(absent)), func(id protocol.ValidatorID) bool { return slices.Contains(absent, id) })
	return leaders[:min(count, len(leaders))]
}
