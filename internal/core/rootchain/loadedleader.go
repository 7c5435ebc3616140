package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

const (
	// highLoadRate is the number of transfers per second from which leading, which costs about three times as
	// much as voting, noticeably delays a median member.
	highLoadRate = 1000
	// A leader has half of the capacity that the top 1/leaderQuantileDivisor of its committee reach. The median
	// would not do: in a small committee, it is often a slow member.
	leaderQuantileDivisor = 3
	// A strong member has 3/4 of the capacity that the top 1/strongQuantileDivisor of the active ones reach.
	strongQuantileDivisor = 8
	// maxStrongFailures bounds the terms of an epoch that attackers can waste by holding the top capacities.
	maxStrongFailures = 2
)

// listCapacityPreferences returns the last preferences for the next leader of a shard, from committee. A
// slow member is never preferred, because load can arrive during its term.
func listCapacityPreferences(s *State, record *ShardRecord, committee *protocol.Committee) []preference {
	if record.FailedTerms > maxStrongFailures {
		return nil
	}
	preferences := []preference{matchCapacity(s, GetCapacityQuantile(s, committee, leaderQuantileDivisor)/2)}
	if isStrong, isRequired := matchStrongLeaders(s, record); isRequired {
		preferences = append(preferences, isStrong)
		if next := s.NextAssignment; next != nil { // A mover is busy with its next shard.
			preferences = append(preferences, next.Shards[record.Head.Shard].HasMember)
		}
	}
	return preferences
}

// isLeaderOutgrown reports whether the load has risen beyond what the current leader was drawn for.
func isLeaderOutgrown(s *State, record *ShardRecord) bool {
	if !hasHighLoad(s, record.Head) || s.getElapsed(record.termStarted) < s.Parameters.LeaderTimeout/2 {
		return false
	}
	isStrong, isRequired := matchStrongLeaders(s, record)
	return isRequired && !isStrong(record.Term.Leader)
}

// matchStrongLeaders returns the strong members of a shard, and whether it requires one as its leader: under
// high load, or after another member has failed, which may have been too slow even to report the load.
func matchStrongLeaders(s *State, record *ShardRecord) (isStrong preference, isRequired bool) {
	committee := record.Term.Committee
	active := record.activity.getActiveSeats(committee)
	capacities := make([]reputation.Capacity, 0, committee.Size())
	var failed []protocol.ValidatorID
	for seat, id := range committee.Members {
		if active.Has(seat) {
			capacities = append(capacities, s.Validators[id].Capacity)
		}
		if record.activity.failed.Has(seat) {
			failed = append(failed, id)
		}
	}
	if len(capacities) == 0 {
		return nil, false
	}
	slices.Sort(capacities)
	isStrong = matchCapacity(s, capacities[len(capacities)-1-len(capacities)/strongQuantileDivisor]/4*3)
	failureCount, strongFailureCount := len(failed), len(slices.DeleteFunc(failed, negate(isStrong)))
	return isStrong, strongFailureCount < maxStrongFailures && (failureCount > strongFailureCount || hasHighLoad(s, record.Head))
}

func matchCapacity(s *State, minCapacity reputation.Capacity) preference {
	return func(id protocol.ValidatorID) bool { return s.Validators[id].Capacity >= minCapacity }
}

// hasHighLoad also counts the head and its leader's queue and refusals, which show a rise before the measured rate does.
func hasHighLoad(s *State, head *protocol.ShardHeader) bool {
	paymentCount := time.Duration(head.TransferCount) + time.Duration(head.Load.QueuedPayments)
	offeredRate := s.GetShardRate(head.Shard) + Rate(head.Load.RefusalRate)*RateScale
	return offeredRate >= highLoadRate*RateScale || paymentCount*time.Second/highLoadRate >= 2*s.Parameters.BlockInterval
}
