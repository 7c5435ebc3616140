package rootchain

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// suspensionTurns, times the registry size, is the length of a suspension in runs. A validator leads
	// about one run in that many, so one that never proposes causes about a ninth of the timeouts.
	suspensionTurns = 8
	// maxSuspendedPercent bounds the suspended share of the registry. Outages suspend honest leaders
	// too, and each of those raises the attackers' share of the schedule.
	maxSuspendedPercent = 25
	// maxFailedRunsPerBlock bounds the leaders that one gap in the views suspends. A longer gap points to
	// the network.
	maxFailedRunsPerBlock = 4
)

// suspension keeps a root leader whose run had a nullified view out of later schedules. It costs no
// trust and no seat, because a network fault nullifies views too (S15).
type suspension struct {
	leader protocol.ValidatorID
	endRun uint64 // Compared with instant.runCount.
}

// Code implements codec.Value.
func (s *suspension) Code(c *codec.Codec) {
	codec.Uint(c, &s.leader)
	codec.Uint(c, &s.endRun)
}

// GetRootLeader returns the leader of run, which counts from 1.
func (a *Assignment) GetRootLeader(run uint64) protocol.ValidatorID {
	return a.RootLeaders[(run-1)%uint64(len(a.RootLeaders))]
}

// suspendFailedLeaders suspends the leaders of the views between parentView and view. Only a root
// quorum can nullify a view, so no leader can have another suspended.
func suspendFailedLeaders(s *State, parentView, view protocol.View) {
	if view <= parentView+1 {
		return
	}
	firstRun := (parentView + 1).GetRun()
	for run := firstRun; run <= (view-1).GetRun() && run < firstRun+maxFailedRunsPerBlock; run++ {
		added := suspension{s.Assignment.GetRootLeader(run), s.now.runCount + suspensionTurns*uint64(len(s.Validators))}
		others := slices.DeleteFunc(slices.Clone(s.suspensions), func(old suspension) bool { return old.leader == added.leader })
		s.suspensions = appendBounded(others, added, max(len(s.Validators)*maxSuspendedPercent/100, 1))
	}
}

func matchSuspended(s *State) preference {
	suspended := protocol.NewBitmap(len(s.Validators))
	for _, entry := range s.suspensions {
		if s.now.runCount < entry.endRun {
			suspended.Set(int(entry.leader))
		}
	}
	return func(id protocol.ValidatorID) bool { return suspended.Has(int(id)) }
}
