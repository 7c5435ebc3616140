package assignment

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

func newSeed(number int) Seed { return Seed{}.Derive(uint64(number)) }

// newCandidates returns fully trusted candidates whose capacity increases with their ID.
func newCandidates(count int) []Candidate {
	candidates := make([]Candidate, count)
	for id := range candidates {
		score := reputation.Score{Trust: reputation.MaxTrust, WorkShare: reputation.MaxTrust, Capacity: reputation.Capacity(id + 1)}
		candidates[id] = Candidate{protocol.ValidatorID(id), score}
	}
	return candidates
}

func TestAssignmentDivergesFixedVectors(t *testing.T) {
	seed, candidates := newSeed(1), newCandidates(11)
	require.Equal(t, "[0 2 0 3 1 2 3 3 0 1 2]", fmt.Sprint(AssignCohort(seed, candidates, 4, 2)))
	require.Equal(t, "[5 8 9 10]", fmt.Sprint(SampleRoot(seed, candidates, 4, 0)))
	require.Equal(t, "[3 2 7 4 5 1 0 6]", fmt.Sprint(ShuffleMembers(seed, []protocol.ValidatorID{0, 1, 2, 3, 4, 5, 6, 7})))
}

func TestS12EachStratumCoversEveryShard(t *testing.T) {
	const shardCount = 8
	cohort := newCandidates(16 * shardCount)
	var ranked []int // The order of precedence is capacity band, work share tier, trust tier and capacity.
	for group := range 8 {
		for id := group; id < len(cohort); id += 8 {
			cohort[id].Capacity = reputation.Capacity(1024<<(group/4) + id)
			cohort[id].WorkShare = reputation.Trust(1900 + 2000*(group/2%2) - id)
			cohort[id].Trust = reputation.Trust(5900 + 4000*(group%2) - id)
			ranked = append(ranked, id)
		}
	}
	for round := range 50 {
		shards := AssignCohort(newSeed(round), cohort, shardCount, round)
		for stratum := range slices.Chunk(ranked, shardCount) {
			covered := protocol.NewBitmap(shardCount)
			for _, id := range stratum {
				covered.Set(int(shards[id]))
			}
			require.Equal(t, shardCount, covered.Count())
		}
	}
}

func TestS12ScoreDoesNotChangeShardProbability(t *testing.T) {
	const shardCount, roundCount, largerShard = 4, 20000, 2
	cohort := newCandidates(2*shardCount + 1)
	counts := make([][shardCount]float64, len(cohort))
	for round := range roundCount {
		for index, shard := range AssignCohort(newSeed(round), cohort, shardCount, largerShard) {
			counts[index][shard]++
		}
	}
	for index := range cohort {
		for shard, seatCount := range []float64{2, 2, 3, 2} {
			require.InDelta(t, seatCount/9, counts[index][shard]/roundCount, 0.015, "validator %d, shard %d", index, shard)
		}
	}
}

func TestS12SteeringGainsNoSeatsInTheTarget(t *testing.T) {
	const shardCount, cohortCount, cohortSize, attackersPerCohort, epochCount = 40, 4, 1000, 200, 2000
	random := rand.New(rand.NewPCG(1, 1))
	cohort := newCandidates(cohortSize)
	var shards [cohortCount][]protocol.ShardID
	maxAttackerCount, targetSum := 0, 0
	for epoch := range epochCount {
		// Attackers in shard 0 appear slow, and the others mimic honest capacities.
		previous := shards[epoch%cohortCount]
		for id := range attackersPerCohort {
			cohort[id].Capacity = reputation.Capacity(attackersPerCohort + random.IntN(cohortSize-attackersPerCohort))
			if previous != nil && previous[id] == 0 {
				cohort[id].Capacity = 0
			}
		}
		shards[epoch%cohortCount] = AssignCohort(newSeed(epoch), cohort, shardCount, 0)
		var attackerCounts [shardCount]int
		for _, assigned := range shards[:min(epoch+1, cohortCount)] {
			for _, shard := range assigned[:attackersPerCohort] {
				attackerCounts[shard]++
			}
		}
		maxAttackerCount = max(maxAttackerCount, slices.Max(attackerCounts[:]))
		targetSum += attackerCounts[0]
	}
	t.Logf("most attackers in a committee: %d; mean in the target: %.2f", maxAttackerCount, float64(targetSum)/epochCount)
	require.Less(t, maxAttackerCount, protocol.TimeoutQuorum(100))
	require.InDelta(t, 20, float64(targetSum)/epochCount, 0.7)
}

func TestS15RootBarsAtMostTenPercent(t *testing.T) {
	for _, test := range []struct {
		name                                     string
		lowTrustCount, size, expectedBarredCount int
	}{
		{"all in the top tier", 0, 40, 0},
		{"few with low trust", 6, 40, 6},
		{"many with low trust", 50, 40, 10},
		{"root needs more than 90%", 50, 97, 3},
		{"root needs everyone", 50, 100, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			registry := newCandidates(100)
			for id := range registry {
				registry[id].WorkShare = reputation.Trust(9000 + id)
				if id < test.lowTrustCount {
					registry[id].WorkShare = reputation.Trust(id)
				}
			}
			sampled := protocol.NewBitmap(len(registry))
			for round := range 100 {
				members := SampleRoot(newSeed(round), registry, test.size, 0)
				require.Len(t, members, test.size)
				require.IsIncreasing(t, members)
				for _, id := range members {
					sampled.Set(int(id))
				}
			}
			for id := range registry {
				require.Equal(t, id >= test.expectedBarredCount, sampled.Has(id), "validator %d", id)
			}
		})
	}
}

func TestS15CapacityDoesNotAffectTheRoot(t *testing.T) {
	registry := newCandidates(100)
	for id := range 30 {
		registry[id].WorkShare = 0
	}
	expected := SampleRoot(newSeed(1), registry, 40, 0)
	for id := range registry {
		registry[id].Capacity = reputation.Capacity(1000 - id)
	}
	require.Equal(t, expected, SampleRoot(newSeed(1), registry, 40, 0))
}

// BenchmarkEpoch measures the assignment and the root sample of one epoch of 4,000 validators.
func BenchmarkEpoch(b *testing.B) {
	random, registry, seed := rand.New(rand.NewPCG(1, 1)), newCandidates(4000), newSeed(1)
	for id := range registry {
		registry[id].Capacity = reputation.Capacity(random.Uint32())
	}
	for b.Loop() {
		seed = seed.Derive(0)
		AssignCohort(seed, registry[:1000], 40, 0)
		SampleRoot(seed, registry, 600, 0)
	}
}
