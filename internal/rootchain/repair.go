package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/reputation"
	"github.com/salvora/salvora/protocol"
)

const (
	// shortEpochDivisor shortens an epoch while a committee needs other members.
	shortEpochDivisor = 3
	// slowCapacityDivisor, applied to the median of the other committees, gives the quorum capacity below
	// which a committee is slow. Adjacent classes of ordinary hardware differ by less.
	slowCapacityDivisor = 4
)

// GetEpochDuration returns the least duration of the current epoch. It is shorter while a committee is
// stalled or slow, so that ordinary rotation repairs it; who moves where does not change (S12).
//
// One leader's report can make its committee look slow, and each epoch is another draw for the attackers.
// So at most one full rotation is short in a row, and each further short epoch needs a full one before it.
func (s *State) GetEpochDuration() time.Duration {
	degradedCount := 0
	for shard := range protocol.ShardID(len(s.Shards)) {
		if s.IsStalled(shard) || isSlow(s, shard) {
			degradedCount++
		}
	}
	// Rotation helps only if another committee has better members.
	if degradedCount > 0 && degradedCount < len(s.Shards) && s.shortEpochDebt < s.Parameters.CohortCount {
		return s.Parameters.EpochDuration / shortEpochDivisor
	}
	return s.Parameters.EpochDuration
}

// updateShortEpochDebt accounts for the epoch that is closing.
func updateShortEpochDebt(s *State) {
	if s.getElapsed(s.epochOpened) < s.Parameters.EpochDuration {
		s.shortEpochDebt++
	} else {
		s.shortEpochDebt = max(s.shortEpochDebt-1, 0)
	}
}

func isSlow(s *State, shard protocol.ShardID) bool {
	capacity := s.Shards[shard].quorumCapacity
	measuredCount, fasterCount := 0, 0
	for other, record := range s.Shards {
		if other != int(shard) && record.quorumCapacity > 0 {
			measuredCount++
		}
		if record.quorumCapacity/slowCapacityDivisor > capacity {
			fasterCount++
		}
	}
	return capacity > 0 && 2*fasterCount > measuredCount
}

// recordQuorumCapacity takes the delays of a leader's report, if they cover at least half of the seats.
// Scores would show a slowdown only after half of their window.
func (r *ShardRecord) recordQuorumCapacity(delays []uint16) {
	measured := slices.DeleteFunc(slices.Sorted(slices.Values(delays)), func(delay uint16) bool { return delay == reputation.NoDelay })
	if 2*len(measured) >= len(delays) {
		r.quorumCapacity = reputation.ComputeRate(measured[protocol.ShardQuorum(len(measured))-1])
	}
}
