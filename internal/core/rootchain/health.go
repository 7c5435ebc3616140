package rootchain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

// maxHealthSlots bounds ShardHealth.HotSlots.
const maxHealthSlots = 3

// Condition classifies a committee. A higher value is worse.
type Condition uint8

// The conditions of a committee.
const (
	ConditionHealthy    Condition = iota
	ConditionOverloaded           // Its leader refuses transfers. Package query adds the waits that only a series of states shows.
	ConditionLagging              // Its head or its oldest credit is older than 1.5 LeaderTimeouts.
	ConditionSlow                 // It lags persistently, or its quorum capacity is far below the other committees'.
	ConditionStalled
	ConditionUnknown // The observer's root state is not current. RankShards never returns it.
)

// String returns the name of c in lower case.
func (c Condition) String() string {
	return [...]string{"healthy", "overloaded", "lagging", "slow", "stalled", "unknown"}[c]
}

// ShardHealth describes one committee. It follows from the root state, so every node has all of them.
type ShardHealth struct {
	Shard     protocol.ShardID
	Condition Condition
	Load      protocol.ShardLoad // As of the head.

	HeadAge       time.Duration // Since the block time of the head.
	CreditAge     time.Duration
	CreditBacklog protocol.Position
	// QuorumCapacity is that of the slowest member that a quorum needs, by the latest probes; 0 if unknown.
	QuorumCapacity reputation.Capacity

	Rate     Rate
	HotSlots []HotSlot // Hottest first.
}

// String returns one line of text.
func (h *ShardHealth) String() string {
	return fmt.Sprintf("committee %d is %v (head age %v, oldest queued transfer %d ms, credit backlog %d, %d refusals/s)",
		h.Shard, h.Condition, h.HeadAge, h.Load.QueueAgeMillis, h.CreditBacklog, h.Load.RefusalRate)
}

// getDelay returns the longest wait that the committee is known to cause.
func (h *ShardHealth) getDelay() time.Duration {
	queueAge, commitP99 := time.Duration(h.Load.QueueAgeMillis), time.Duration(h.Load.CommitP99Millis)
	return max(h.HeadAge+queueAge*time.Millisecond, commitP99*time.Millisecond, h.CreditAge)
}

// RankShards returns the health of every open shard of s, worst first.
func RankShards(s *State) []ShardHealth {
	ranking := make([]ShardHealth, len(s.ListOpenShards()))
	for index, record := range s.ListOpenShards() {
		shard := protocol.ShardID(index)
		hotSlots := s.ListHotSlots(shard)
		health := ShardHealth{
			Shard: shard, Load: record.Head.Load, HeadAge: s.Timestamp.Sub(record.Head.Timestamp),
			CreditAge: s.getCreditAge(shard), CreditBacklog: s.GetCreditBacklog(shard), QuorumCapacity: record.capacity.getValue(),
			Rate: s.GetShardRate(shard), HotSlots: hotSlots[:min(len(hotSlots), maxHealthSlots)],
		}
		switch {
		case s.IsStalled(shard):
			health.Condition = ConditionStalled
		case s.IsSlow(shard):
			health.Condition = ConditionSlow
		case isLagging(s, shard):
			health.Condition = ConditionLagging
		case health.Load.RefusalRate > 0:
			health.Condition = ConditionOverloaded
		}
		ranking[index] = health
	}
	slices.SortStableFunc(ranking, func(a, b ShardHealth) int {
		return cmp.Or(cmp.Compare(b.Condition, a.Condition), cmp.Compare(b.getDelay(), a.getDelay()))
	})
	return ranking
}

// DescribeRepairs names what the network of s is doing about slow and hot committees.
func DescribeRepairs(s *State) (repairs []string) {
	if duration := GetEpochDuration(s); duration < getFullEpochDuration(s) {
		repairs = append(repairs, fmt.Sprintf("epoch %d is shortened from %v to %v", s.Epoch, getFullEpochDuration(s), duration.Round(time.Millisecond)))
	}
	for _, move := range s.Slots.Moves {
		repairs = append(repairs, fmt.Sprintf("%d slots are moving from committee %d to committee %d", len(move.Slots), move.Source, move.Destination))
	}
	return append(repairs, describeMoverWaits(s)...)
}
