package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// highLoadRate is the number of transfers per second from which leading, which costs about three times as
	// much as voting, makes a median member slower than the quorum.
	highLoadRate = 2000
	// strongLeaderDivisor selects the leaders under high load: the strongest fifth.
	strongLeaderDivisor = 5
	// maxStrongFailures bounds the terms of an epoch that attackers can waste by holding the top capacities.
	maxStrongFailures = 2
)

// listLoadPreferences returns the further preferences for the leader of a shard under high load: a high
// capacity, and no other shard to download.
func listLoadPreferences(s *State, record *ShardRecord, committee *protocol.Committee) []preference {
	if !hasHighLoad(s, record.Head) || record.activity.failed.Count() >= maxStrongFailures {
		return nil
	}
	ranked := RankByCapacity(s, committee)
	minCapacity := s.Validators[ranked[(len(ranked)-1)/strongLeaderDivisor]].Capacity
	return []preference{
		func(id protocol.ValidatorID) bool { return s.Validators[id].Capacity >= minCapacity },
		func(id protocol.ValidatorID) bool {
			return s.NextAssignment == nil || slices.Contains(s.NextAssignment.Shards[record.Head.Shard].Members, id)
		},
	}
}

// hasHighLoad also counts the head and its leader's queue, which show a rise before the measured rate does.
func hasHighLoad(s *State, head *protocol.ShardHeader) bool {
	paymentCount := time.Duration(head.TransferCount) + time.Duration(head.Load.QueuedPayments)
	return s.GetShardRate(head.Shard) >= highLoadRate*RateScale || paymentCount*time.Second/highLoadRate >= 2*s.Parameters.BlockInterval
}
