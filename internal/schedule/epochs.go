package schedule

import (
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// shortEpochDivisor shortens an epoch while a committee needs other members.
const shortEpochDivisor = 3

// GetEpochDuration implements rootchain.Schedule. An epoch is shorter while a committee is
// stalled or slow, so that ordinary rotation repairs it; who moves where does not change (S12).
//
// A few faulty leaders can make their committee look slow, and each epoch is another draw for the attackers.
// So at most one full rotation is short in a row, and each further short epoch needs a full one before it.
func (Rules) GetEpochDuration(s *rootchain.State, fullDuration time.Duration, excessShortEpochs int) time.Duration {
	degradedCount := 0
	for shard := range protocol.ShardID(len(s.ListOpenShards())) {
		if s.IsStalled(shard) || s.IsSlow(shard) {
			degradedCount++
		}
	}
	// Rotation helps only if another committee has better members.
	if degradedCount > 0 && degradedCount < len(s.ListOpenShards()) && excessShortEpochs < s.Parameters.CohortCount {
		return s.Parameters.ShortEpochDuration / shortEpochDivisor
	}
	return fullDuration
}
