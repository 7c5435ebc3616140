package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

const (
	// MinLoadRate is the rate from which a shard is under load even if its head holds only credits.
	MinLoadRate = 100 * RateScale
	// A weak member's capacity is below maxWeakCapacity, and below 1/weakCapacityDivisor of its committee's median, because
	// long round trips lower all capacities. The first is what an uplink of 1 Mbit/s allows.
	maxWeakCapacity     = 128
	weakCapacityDivisor = 3
)

// HasWeakCapacity reports whether validator id is measured, and among the machines for which IsTooWeak can hold.
func (s *State) HasWeakCapacity(id protocol.ValidatorID) bool {
	return s.Validators[id].Capacity > 0 && getRecoveredCapacity(s, id) < maxWeakCapacity
}

// getRecoveredCapacity returns the capacity of validator id, which holds for an epoch. If that is weak, a higher rate in the
// latest report of a leader replaces it.
func getRecoveredCapacity(s *State, id protocol.ValidatorID) reputation.Capacity {
	capacity := s.Validators[id].Capacity
	if capacity > 0 && capacity < maxWeakCapacity {
		for _, record := range s.Shards {
			capacity = max(capacity, record.evidence.GetLatestRate(id))
		}
	}
	return capacity
}

// IsTooWeak reports whether the capacity of validator id and its latest measurement both show that it cannot catch up with shard.
// The validator keeps its seat, and no quorum or risk bound changes.
func (s *State) IsTooWeak(id protocol.ValidatorID, shard protocol.ShardID) bool {
	return isCapacityTooLow(s, s.Validators[id].Capacity, shard) && isCapacityTooLow(s, getRecoveredCapacity(s, id), shard)
}

// isCapacityTooLow reports whether capacity is weak, and shard is under load or its state takes over an epoch at that capacity.
// Unanswered probes show nothing, because a fast machine may have been offline.
func isCapacityTooLow(s *State, capacity reputation.Capacity, shard protocol.ShardID) bool {
	if capacity <= reputation.ComputeRate(reputation.MaxDelay) || capacity >= maxWeakCapacity || s.IsStalled(shard) || s.Assignment.Shards[shard].Size() == 0 {
		return false
	}
	isLarge := s.GetHead(shard).Slots.SizeKiB/uint64(capacity) > uint64(getFullEpochDuration(s)/time.Second)
	return (isLarge || s.GetShardRate(shard) >= MinLoadRate) && capacity < GetCapacityQuantile(s, s.Assignment.Shards[shard], 2)/weakCapacityDivisor
}

// listUnawaitedSeats returns the seats of the next committee of shard for which the epoch need not wait: the ready ones and, if
// those are a quorum, the weak ones, which do not even start a download.
func listUnawaitedSeats(s *State, shard protocol.ShardID) protocol.Bitmap {
	next, seats := s.NextAssignment.Shards[shard], s.Shards[shard].Ready
	if seats.Count() < protocol.ShardQuorum(next.Size()) {
		return seats
	}
	seats = slices.Clone(seats)
	for seat, member := range next.Members {
		if !seats.Has(seat) && isCapacityTooLow(s, s.Validators[member].Capacity, shard) {
			seats.Set(seat)
		}
	}
	return seats
}
