package assignment

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

func TestS13RemainderGoesToTheSmallestCommittees(t *testing.T) {
	for _, test := range []struct {
		stayerCounts []int
		expected     []protocol.ShardID
	}{
		{[]int{3, 2, 2, 3}, []protocol.ShardID{1, 2, 3, 0, 1, 2}},
		{[]int{3, 2, 3, 3}, []protocol.ShardID{1, 2, 3, 0, 1, 2}},
		{[]int{0, 2, 2, 3}, []protocol.ShardID{1, 0, 2, 3, 1, 0}},
	} {
		shards := []protocol.ShardID{1, 2, 3, 0, 1, 2}
		BalanceSizes(shards, test.stayerCounts, 1)
		require.Equal(t, test.expected, shards)
	}
}

func TestBalanceSizesChangesNothingWithoutChurn(t *testing.T) {
	const shardCount = 7
	for seatCount := shardCount; seatCount < 5*shardCount; seatCount++ {
		for start := range seatCount {
			for end := start; end <= seatCount; end++ {
				var shards []protocol.ShardID
				stayerCounts := make([]int, shardCount)
				for seat := range seatCount {
					if start <= seat && seat < end {
						shards = append(shards, protocol.ShardID(seat%shardCount))
					} else {
						stayerCounts[seat%shardCount]++
					}
				}
				expected := slices.Clone(shards)
				BalanceSizes(shards, stayerCounts, start)
				require.Equal(t, expected, shards)
			}
		}
	}
}

func TestS15AbsenteesAndBarredValidatorsShareOneLimit(t *testing.T) {
	for _, absentCount := range []int{0, 4, 10, 12} {
		registry := make([]Candidate, 100-absentCount)
		for id := range registry {
			registry[id] = Candidate{ID: protocol.ValidatorID(id), Score: reputation.Score{WorkShare: reputation.Trust(id)}}
		}
		var sampled []protocol.ValidatorID
		for round := range byte(30) {
			sampled = append(sampled, SampleRoot(Seed{round}, registry, 50, absentCount)...)
		}
		require.EqualValues(t, max(10-absentCount, 0), slices.Min(sampled))
	}
}
