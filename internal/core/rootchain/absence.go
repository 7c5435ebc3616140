package rootchain

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// countAbsentees counts the released validators that may be honest and online (S15): those that have had less than a
// window in which to send a heartbeat, and those that wait for their turn in the queue. One that a limit on seats holds back
// counts for two windows after its return, because only a release may lift that limit. The others have left.
func countAbsentees(s *State) int {
	count := countReturners(s)
	for id := range s.Validators {
		if m := &s.Validators[id].Membership; m.SeatEpoch > 0 && m.Status == Released && s.Epoch < m.SeatEpoch+protocol.Epoch(s.Parameters.WindowEpochs) {
			count++
		}
	}
	return count
}

// countReturners counts the absentees that are in the queue.
func countReturners(s *State) (count int) {
	window, seats := protocol.Epoch(s.Parameters.WindowEpochs), countSeats(s)
	for id := range s.Validators {
		switch m := &s.Validators[id].Membership; {
		case m.SeatEpoch == 0:
		case m.Status == Waiting && s.Epoch < m.QueueEpoch+2*window,
			m.Status == Waiting && seats.total < getMaxSeatCount(s) && checkAdmission(s, seats, protocol.ValidatorID(id)) == nil:
			count++
		}
	}
	return count
}

// countAbsentEpochs returns for how many of the latest closed epochs validator id has held a seat
// without a vote or a heartbeat.
func countAbsentEpochs(s *State, id protocol.ValidatorID) int {
	count := s.Evidence.CountEpochsWithoutVote(id)
	if last := s.GetLastHeartbeat(id); last.Time > 0 {
		return min(count, max(int(s.Epoch-last.Epoch)-1, 0))
	}
	return count
}

// isAbsent reports whether validator id may be released (S15). Fewer samples than epochs mean that its
// committee was stalled.
func isAbsent(s *State, id protocol.ValidatorID) bool {
	windowEpochs := s.Parameters.WindowEpochs
	return countAbsentEpochs(s, id) >= windowEpochs && int(s.Evidence.GetEvidence(id).Samples) >= windowEpochs
}

func isHalfwayToRelease(s *State, id protocol.ValidatorID) bool {
	return 2*countAbsentEpochs(s, id) >= s.Parameters.WindowEpochs
}

// IsHeartbeatDue reports whether validator id has been released or, without a heartbeat in this epoch, waits for a seat, has a
// new signal or an idle seat, is halfway to a release, or has missed the latest sample. One more is due if it withdraws a signal.
// The root records no other heartbeats, which bounds their rate.
func IsHeartbeatDue(s *State, id protocol.ValidatorID, signal protocol.RuleSet) bool {
	validator, err := findValidator(s, id)
	if err != nil || validator.Penalty.IsBanned {
		return false
	}
	m := &validator.Membership
	if isRecorded := hasHeartbeatInEpoch(s, id); isRecorded || m.Status != Seated {
		return m.Status == Released || m.Status == Waiting && !isRecorded || isLateWithdrawal(s, id, signal)
	}
	return isSignalNew(s, m, signal) || hasIdleSeat(s, id) || isHalfwayToRelease(s, id) ||
		slices.ContainsFunc(s.Shards, func(record *ShardRecord) bool { return slices.Contains(record.Absent, id) })
}

// HeartbeatAction keeps the seat of a validator that is only slow, or queues a released one again (S15).
type HeartbeatAction struct{ protocol.Heartbeat }

func (*HeartbeatAction) getKind() protocol.OperationKind { return kindHeartbeat }

func (a *HeartbeatAction) checkState(s *State, _ protocol.ValidatorID) error {
	if !IsHeartbeatDue(s, a.Validator, a.Signal) {
		return fmt.Errorf("no heartbeat of validator %d is due", a.Validator)
	}
	if identity := s.Validators[a.Validator].Identity; a.Identity != identity {
		return fmt.Errorf("heartbeat has identity %s, expected %s", a.Identity, identity)
	}
	if recorded := s.GetLastHeartbeat(a.Validator).Time; a.Timestamp <= recorded {
		return fmt.Errorf("heartbeat timestamp is %d, expected more than %d", a.Timestamp, recorded)
	}
	// A faulty sponsor can store unrecorded heartbeats, and submit them after their signer has stopped.
	maxAge := time.Duration(s.Parameters.WindowEpochs) * s.Parameters.ShortEpochDuration
	if age := s.EpochStart.Sub(a.Timestamp); age > maxAge {
		return fmt.Errorf("heartbeat timestamp is %v before the start of epoch %d, expected at most %v", age, s.Epoch, maxAge)
	}
	return nil
}

func (a *HeartbeatAction) verifyProof(s *State, _ crypto.BLS, _ protocol.ValidatorID) error {
	return a.Verify(s.Network, s.Validators[a.Validator].Identity)
}

func (a *HeartbeatAction) applyTo(t *transition, _ protocol.ValidatorID) {
	m := t.state.Validators[a.Validator].Membership
	if recordSignal(t.state, &m, a.Signal); isLateWithdrawal(t.state, a.Validator, a.Signal) {
		m.Signal = protocol.RuleSet{} // Other rules wait for the next epoch, or the validator could alternate without a limit.
	}
	t.setLastHeartbeat(a.Validator, LastHeartbeat{t.state.Epoch, a.Timestamp})
	if m.Status == Released {
		m.Status, m.QueueEpoch = Waiting, t.state.Epoch
	}
	if m != t.state.Validators[a.Validator].Membership {
		t.editValidator(a.Validator).Membership = m
	}
}
