package rootchain

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

// minSeatPercent is the share of the genesis seats at which exits and releases wait for joiners.
const minSeatPercent = 75

// newEpochTally returns an empty tally for s.Epoch, in which validators without a seat gain no tenure.
func newEpochTally(s *State) *reputation.Tally {
	tally := reputation.NewTally(len(s.Validators))
	for id := range s.Validators {
		m := &s.Validators[id].Membership
		if hasSeat := (m.Status == Seated) == (s.Epoch >= m.SeatEpoch); !hasSeat {
			tally.MarkUnseated(protocol.ValidatorID(id))
		}
	}
	return tally
}

// cohortChange removes members from, and admits members to, the cohort that is assigned for epoch.
type cohortChange struct {
	state       *State
	epoch       protocol.Epoch
	cohort      int
	members     []protocol.ValidatorID // Before the change, as are cohortSizes and seatCount.
	cohortSizes []int
	seatCount   int
	// minCohortSize is the number of committees that have no member of another cohort.
	minCohortSize int
	removedCount  int
}

// changeSeats runs in the closing block that opens s.Epoch, on its copy of the registry. The seed
// that assigns the changed cohort is released only after that block is final (S12, S13).
func changeSeats(s *State) {
	c := newCohortChange(s)
	c.removeMembers(Exited, c.seatCount, func(id protocol.ValidatorID) bool { return s.Validators[id].Penalty.IsActive() })
	// Each spare seat costs a computation of the risk.
	isLeaving := func(id protocol.ValidatorID) bool { return s.Validators[id].Membership.IsExitRequested }
	if slices.ContainsFunc(c.members, isLeaving) {
		exitLimit := countSpareSeats(s, c.seatCount-c.removedCount, len(c.members))
		c.removeMembers(Exited, exitLimit, func(id protocol.ValidatorID) bool { return isLeaving(id) && CheckExit(s, id) == nil })
	}
	if isDue := func(id protocol.ValidatorID) bool { return isAbsent(s, id) }; slices.ContainsFunc(c.members, isDue) {
		c.removeMembers(Released, countReleasable(s, c.seatCount-c.removedCount, countAbsentees(s)), isDue)
	}
	c.admitMembers()
	s.absenteeCount = countAbsentees(s)
	freezeAssignmentInputs(s)
}

// countReleasable returns how many of seatCount validators may be released (S15). Where 10% is less than a seat, it is one
// at a time, if that lowers the root's quorum: any validators that were a quorum with the released one then remain one.
// In a development network, minSeatCount does not limit such a release, so releases end at most two seats below it.
// A production network keeps minSeatCount, which bounds the share of the seats that attackers gain by removals.
func countReleasable(s *State, seatCount, absenteeCount int) int {
	quorumDecrease := protocol.RootQuorum(seatCount) - protocol.RootQuorum(seatCount-1)
	limit := max(assignment.CountExcludable(seatCount, absenteeCount), quorumDecrease-absenteeCount)
	spareCount := countSpareSeats(s, seatCount, limit)
	if s.Parameters.Development {
		return max(spareCount, min(quorumDecrease, limit))
	}
	return spareCount
}

func newCohortChange(s *State) *cohortChange {
	c := &cohortChange{state: s, epoch: s.Epoch + 1, cohortSizes: make([]int, s.Parameters.CohortCount)}
	c.cohort = assignment.GetMovingCohort(c.epoch, len(c.cohortSizes))
	for _, id := range listSeated(s) {
		c.seatCount++
		c.cohortSizes[s.Validators[id].Cohort]++
		if s.Validators[id].Cohort == c.cohort {
			c.members = append(c.members, id)
		}
	}
	for _, stayerCount := range countStayers(s, c.cohort)[:len(s.ListOpenShards())] {
		if stayerCount == 0 {
			c.minCohortSize++
		}
	}
	return c
}

// countSpareSeats returns how many of seatCount validators may leave the next cohort, up to limit. The committees stay
// safe in the next epoch, and once all cohorts have moved.
func countSpareSeats(s *State, seatCount, limit int) int {
	spareCount, shardCount := min(seatCount-s.minSeatCount, limit), s.ShardPlan.assignedCount
	stayerCounts, moverCount := countStayers(s, assignment.GetMovingCohort(s.Epoch+1, s.Parameters.CohortCount)), seatCount
	for _, stayerCount := range stayerCounts {
		moverCount -= stayerCount
	}
	for count := range spareCount {
		nextSizes := divideSeats(stayerCounts[:shardCount], max(moverCount-count-1, 0))[:len(s.ListOpenShards())]
		finalSizes := divideSeats(make([]int, shardCount), seatCount-count-1)
		if !areSizesSafe(&s.Parameters, seatCount-count-1, nextSizes) || !areSizesSafe(&s.Parameters, seatCount-count-1, finalSizes) {
			return count
		}
	}
	return spareCount
}

// removeMembers gives status to at most limit members, lowest ID first. It leaves no committee empty.
func (c *cohortChange) removeMembers(status MembershipStatus, limit int, isRemoved func(protocol.ValidatorID) bool) {
	maxRemovedCount := min(c.removedCount+limit, len(c.members)-c.minCohortSize)
	for _, id := range c.members {
		if m := &c.state.Validators[id].Membership; c.removedCount < maxRemovedCount && m.Status == Seated && isRemoved(id) {
			m.Status, m.SeatEpoch, m.ExitTime, m.SeatEndTime = status, c.epoch, c.state.Timestamp, c.state.Timestamp
			c.removedCount++
		}
	}
}

// getMaxSeatCount allows for a committee that exceeds the mean size by one member of each cohort.
func getMaxSeatCount(s *State) int {
	return s.CountDestinations() * (protocol.MaxCommitteeSize - s.Parameters.CohortCount)
}

// admitMembers takes waiting validators by the epoch in which they began to wait. It also completes
// the exits of validators without a seat.
func (c *cohortChange) admitMembers() {
	var waiting []protocol.ValidatorID
	for id := range c.state.Validators {
		validator := &c.state.Validators[id]
		switch m := &validator.Membership; {
		case m.Status == Seated || m.Status == Exited:
		case m.IsExitRequested || validator.Penalty.IsActive():
			m.Status, m.SeatEpoch, m.ExitTime = Exited, max(m.SeatEpoch, c.state.Epoch), c.state.Timestamp
		case m.Status == Waiting:
			waiting = append(waiting, protocol.ValidatorID(id))
		}
	}
	slices.SortStableFunc(waiting, func(first, second protocol.ValidatorID) int {
		a, b := &c.state.Validators[first].Membership, &c.state.Validators[second].Membership
		return cmp.Or(cmp.Compare(a.QueueEpoch, b.QueueEpoch), cmp.Compare(a.JoinHeight, b.JoinHeight))
	})
	freeSeatCount := getMaxSeatCount(c.state) - c.seatCount + c.removedCount
	remainingCount := min(assignment.CountAdmissions(c.cohortSizes, c.cohort, c.removedCount, len(waiting)), freeSeatCount)
	counts := countSeats(c.state)
	for _, id := range waiting {
		validator := &c.state.Validators[id]
		if remainingCount > 0 && checkAdmission(c.state, counts, id) == nil && checkAdmissionTime(c.state, validator) == nil {
			recordAdmissionTime(c.state, validator)
			validator.Cohort, validator.StratumScore = c.cohort, reputation.Score{}
			validator.Membership.Status, validator.Membership.SeatEpoch = Seated, c.epoch
			remainingCount, counts = remainingCount-1, countSeats(c.state)
		}
	}
}

// listSeated returns the validators that have a seat in the next assignment.
func listSeated(s *State) []protocol.ValidatorID {
	seated := make([]protocol.ValidatorID, 0, len(s.Validators))
	for id := range s.Validators {
		if s.Validators[id].Membership.Status == Seated {
			seated = append(seated, protocol.ValidatorID(id))
		}
	}
	return seated
}

// countStayers returns, by shard, the members of the current committees that are not in cohort.
func countStayers(s *State, cohort int) []int {
	counts := make([]int, len(s.Shards))
	for shard, committee := range s.Assignment.Shards {
		for _, id := range committee.Members {
			if s.Validators[id].Cohort != cohort {
				counts[shard]++
			}
		}
	}
	return counts
}
