package rootchain

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// ErrNoSample reports a wait that only the evidence of a later epoch can decide.
var ErrNoSample = errors.New("the last epoch holds no sample block that shows which validators run")

// seatCounts counts seats by what their holders contribute to progress. A validator without evidence, such as a joiner
// that may never have started, contributes nothing, but may need connections.
type seatCounts struct {
	total, running, reachable, outboundOnly int
	unreachable                             int // Those that have a peer address, and do not count as running.
	// hasStopped holds, by ID, who has missed the latest sample or is in a stalled committee. A vote of the last epoch may be much older.
	hasStopped   []bool
	hasNewSeat   bool // An admitted validator has not completed its first epoch.
	isOptimistic bool // Founders and former voters count as running if they had no sample in the last epoch.
}

// wasOnline reports whether the root chain holds a vote or a heartbeat of validator id from the last epoch.
func wasOnline(s *State, id protocol.ValidatorID) bool {
	return s.Evidence.HasVoteInNewestEpoch(id) || hasRecentHeartbeat(s, id)
}

func (c *seatCounts) isRunning(s *State, id protocol.ValidatorID) bool {
	isAssumed := c.isOptimistic && s.Validators[id].ProbationEpochs < s.Parameters.WindowEpochs && !s.Evidence.IsSampledInNewestEpoch(id)
	return (wasOnline(s, id) || isAssumed) && !c.hasStopped[id]
}

// addSeat adds change to each count that includes validator id.
func (c *seatCounts) addSeat(s *State, id protocol.ValidatorID, change int) {
	c.total += change
	isRunning := c.isRunning(s, id)
	if isRunning {
		c.running += change
	}
	switch hasAddress := s.Validators[id].PeerAddress != ""; {
	case hasAddress && isRunning:
		c.reachable += change
	case hasAddress:
		c.unreachable += change
	case countAbsentEpochs(s, id) == 0 || s.Evidence.GetEvidence(id).Samples == 0:
		c.outboundOnly += change
	}
}

func countSeats(s *State) seatCounts { return addSeats(s, seatCounts{}) }

func addSeats(s *State, counts seatCounts) seatCounts {
	counts.hasStopped = make([]bool, len(s.Validators))
	for _, record := range s.Shards {
		stopped := record.Absent
		if s.IsStalled(record.Head.Shard) {
			stopped = record.Term.Committee.Members
		}
		for _, id := range stopped {
			counts.hasStopped[id] = true
		}
	}
	for _, id := range listSeated(s) {
		counts.addSeat(s, id, 1)
		counts.hasNewSeat = counts.hasNewSeat || hasNewSeat(s, &s.Validators[id].Membership)
	}
	return counts
}

func (c *seatCounts) checkRootQuorum() error {
	if c.running < protocol.RootQuorum(c.total) {
		return fmt.Errorf("%d of %d validators would be offline or in a stalled committee, expected under a third", c.total-c.running, c.total)
	}
	return nil
}

// CheckAdmission returns why the waiting validator id may not take the next seat.
func CheckAdmission(s *State, id protocol.ValidatorID) error {
	return explainWait(s, func(counts seatCounts) error {
		return cmp.Or(checkAdmission(s, counts, id), checkAdmissionTime(s, &s.Validators[id]))
	})
}

// explainWait returns an error if check does. A validator without a sample does not count as running, but that is
// no sign that it has stopped, so the error names only a cause that would remain if it runs.
func explainWait(s *State, check func(seatCounts) error) error {
	if check(countSeats(s)) == nil {
		return nil
	}
	return cmp.Or(check(addSeats(s, seatCounts{isOptimistic: true})), ErrNoSample)
}

func (c *seatCounts) checkOutboundOnlyShare() error {
	err := protocol.CheckOutboundOnlyShare(c.outboundOnly, c.reachable)
	if err != nil && c.unreachable > 0 {
		return fmt.Errorf("%w; %d more have one, but are offline or in a stalled committee", err, c.unreachable)
	}
	return err
}

// checkAdmission admits validator id if the running ones remain a root quorum. Otherwise it takes a heartbeat of the last epoch as proof that
// it runs, so that joiners can repair a network. It does so for one joiner at a time, and only if the root's quorum does not rise.
func checkAdmission(s *State, counts seatCounts, id protocol.ValidatorID) error {
	validator := &s.Validators[id]
	if validator.PeerAddress == "" {
		counts.outboundOnly++
		if err := counts.checkOutboundOnlyShare(); err != nil {
			return err
		}
	}
	counts.total++
	err := counts.checkRootQuorum()
	if err == nil {
		return nil
	}
	if s.Parameters.GetRootSize(counts.total) == counts.total {
		nonVoterCount := len(listNonVoters(s))
		getQuorum := func(seatCount, nonVoterCount int) int {
			return protocol.RootQuorum(seatCount - min(nonVoterCount, countSurplusSeats(s, seatCount)))
		}
		if quorum := getQuorum(counts.total, nonVoterCount+1); quorum > max(counts.running, getQuorum(counts.total-1, nonVoterCount)) {
			return fmt.Errorf("the root would need its vote: without it, %w", err)
		}
	}
	switch {
	case !hasRecentHeartbeat(s, id):
		return fmt.Errorf("it must run and send a heartbeat first: without it, %w", err)
	case counts.hasNewSeat:
		return fmt.Errorf("an earlier joiner must complete its first epoch: without both, %w", err)
	}
	return nil
}

// CheckExit returns why the network needs the seated validator id in order to run. A ban, a release, or the exit of a validator
// that has missed the last epoch's samples needs no such check, because that seat already serves nobody. A member of a
// stalled committee has no samples, but may be running and vote in the root.
func CheckExit(s *State, id protocol.ValidatorID) error {
	if !wasOnline(s, id) && s.Evidence.IsSampledInNewestEpoch(id) {
		return nil
	}
	return explainWait(s, func(counts seatCounts) error {
		counts.addSeat(s, id, -1)
		if err := counts.checkRootQuorum(); err != nil || s.Validators[id].PeerAddress == "" {
			return err
		}
		return counts.checkOutboundOnlyShare()
	})
}
