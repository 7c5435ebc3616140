package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// slowCapacityDivisor, applied to the median of the other committees, gives the quorum capacity below
	// which a committee is slow.
	slowCapacityDivisor = 4
	// transfersPerKilobyte follows from what the mean member uploads for a transfer, with spare fragments.
	transfersPerKilobyte = 4
	// slowLagTimeouts is the accumulated lag, in LeaderTimeouts, at which a committee is slow. Twice that is its limit.
	slowLagTimeouts = 3
)

// GetEpochDuration returns the least duration of the current epoch.
func GetEpochDuration(s *State) time.Duration {
	return s.schedule.GetEpochDuration(s, getFullEpochDuration(s), s.excessShortEpochs)
}

// getFullEpochDuration returns the least duration of the current epoch without a repair.
func getFullEpochDuration(s *State) time.Duration {
	if s.Epoch < protocol.Epoch(s.Parameters.WindowEpochs) {
		return s.Parameters.ShortEpochDuration
	}
	return s.Parameters.EpochDuration
}

// GetHandoverDuration returns the start of the current epoch, over which validators spread its downloads and dealings.
func GetHandoverDuration(s *State) time.Duration {
	return min(GetEpochDuration(s), 2*s.Parameters.ShortEpochDuration)
}

// isEpochShort reports whether the epoch that is closing has been shortened by a repair.
func isEpochShort(s *State) bool { return s.getElapsed(s.epochOpened) < getFullEpochDuration(s) }

// updateExcessShortEpochs accounts for the epoch that is closing.
func updateExcessShortEpochs(s *State) {
	if isEpochShort(s) {
		s.excessShortEpochs++
	} else {
		s.excessShortEpochs = max(s.excessShortEpochs-1, 0)
	}
}

// isLagging reports whether the head of shard or its oldest credit is older than 1.5 LeaderTimeouts,
// not counting a root stall since. The head's age counts at most a round for each root block, or a slow root would make every shard slow.
func isLagging(s *State, shard protocol.ShardID) bool {
	record := s.Shards[shard]
	headAge := record.ProgressTime.Sub(record.Head.Timestamp) + s.getElapsed(record.progressed)
	headAge = s.Parameters.MeasureChainTime(s.Height-record.Head.RootHeight, headAge)
	return max(headAge, s.getCreditAge(shard)) > s.Parameters.LeaderTimeout*3/2
}

// updateLag adds the duration of the block to the lag of a lagging shard, and otherwise subtracts it. A
// committee that certifies an occasional block is not stalled, and its terms are too short for probes.
func updateLag(t *transition, shard protocol.ShardID) {
	s := t.state
	change := s.getElapsed(t.parent.now)
	if !isLagging(s, shard) {
		change = -change
	}
	old := s.Shards[shard].lag
	if lag := min(max(old+change, 0), 2*slowLagTimeouts*s.Parameters.LeaderTimeout); lag != old {
		t.editRecord(shard).lag = lag
	}
}

// IsSlow reports whether shard lags persistently, or its quorum capacity is far below the other committees'.
func (s *State) IsSlow(shard protocol.ShardID) bool {
	return s.Shards[shard].lag >= slowLagTimeouts*s.Parameters.LeaderTimeout || hasLowCapacity(s, shard)
}

// HasCreditWindow reports whether leaders limit the unsettled credits of shard. Two leaders can make it slow by false
// probes, so the root must also see its final credits miss staging (L1).
func (s *State) HasCreditWindow(shard protocol.ShardID) bool {
	return (s.Shards[shard].lag > 0 || s.getCreditAge(shard) > 2*s.Parameters.RootInterval) && s.IsSlow(shard)
}

// hasLowCapacity takes the rate of shard as a lower bound, because probes measure only the capacity that its load leaves.
// A short epoch would cost a busy committee the voters that cannot move that quickly. It needs the reports of two leaders: a
// network's first one may be slow itself, and would end the first epoch before any capacity is known.
func hasLowCapacity(s *State, shard protocol.ShardID) bool {
	capacity := s.Shards[shard].capacity.getValue()
	usedCapacity := reputation.Capacity(s.GetShardRate(shard) / RateScale / transfersPerKilobyte)
	measuredCount, fasterCount := 0, 0
	for other, record := range s.Shards {
		if other != int(shard) && record.capacity.getValue() > 0 {
			measuredCount++
		}
		if record.capacity.getValue()/slowCapacityDivisor > max(capacity, usedCapacity) {
			fasterCount++
		}
	}
	return s.Shards[shard].capacity.previous > 0 && 2*fasterCount > measuredCount
}

// quorumCapacity is the capacity of the slowest member that a quorum needs, by the probes of a shard's two
// latest reporting leaders. Scores would show a slowdown only after half of their window.
type quorumCapacity struct {
	leader           protocol.ValidatorID // Of latest.
	latest, previous reputation.Capacity
}

// Code implements codec.Value.
func (q *quorumCapacity) Code(c *codec.Codec) {
	codec.Uint(c, &q.leader)
	codec.Uint(c, &q.latest)
	codec.Uint(c, &q.previous)
}

// getValue returns 0 without a report. One leader that lies, or is slow itself, cannot lower the result.
func (q *quorumCapacity) getValue() reputation.Capacity { return max(q.latest, q.previous) }

// addReport ignores delays that miss over a quarter of the seats. Missing seats count as fast, so that
// sampling error cannot make a committee slow.
func (q *quorumCapacity) addReport(leader protocol.ValidatorID, delays []uint16) {
	sorted := slices.Sorted(slices.Values(delays))
	if sorted[len(sorted)/4] == reputation.NoDelay {
		return
	}
	if leader != q.leader {
		q.leader, q.previous = leader, q.latest
	}
	q.latest = reputation.ComputeRate(sorted[protocol.ShardQuorum(len(sorted))-1])
}
