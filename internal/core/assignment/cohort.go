package assignment

import (
	"math/bits"
	"slices"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

// rankIndexBits is the number of low bits of a sort key that hold the candidate's index.
const rankIndexBits = 20

// GetRankKey packs a score into 44 bits whose integer order is stratum order: by capacity band (a
// factor of two), then work share tier, then trust tier, then capacity. The band comes first because capacities
// differ by orders of magnitude, so a stratum that mixes bands unbalances committees the most.
func GetRankKey(score reputation.Score) uint64 {
	band := bits.Len32(uint32(score.Capacity))
	class := (band*reputation.TierCount+score.WorkShare.GetTier())*reputation.TierCount + score.Trust.GetTier()
	return uint64(class)<<32 | uint64(score.Capacity)
}

// AssignCohort returns the shard of each validator of cohort, which must be sorted by ID. It takes no
// input about the members that stay or about load (S12). The scores must be older than the seeds that
// assigned those members, or attackers can adapt their strata to who stays.
//
// The validators that do not fill a stratum go to consecutive shards from seatOffset, the total size
// of the lower-numbered cohorts, so that committee sizes differ by at most one. The seed selects
// them: if their scores did, a validator could choose those shards by lowering its score.
func AssignCohort(seed Seed, cohort []Candidate, shardCount, seatOffset int) []protocol.ShardID {
	keys := make([]uint64, len(cohort))
	for index, candidate := range cohort {
		keys[index] = GetRankKey(candidate.Score)<<rankIndexBits | uint64(index)
	}
	random := newGenerator(seed, labelCohortAssignment)
	remainderCount := len(cohort) % shardCount
	shufflePrefix(random, keys, remainderCount)
	slices.Sort(keys[remainderCount:])
	for stratum := range slices.Chunk(keys[remainderCount:], shardCount) {
		shufflePrefix(random, stratum, shardCount-1)
	}
	shards := make([]protocol.ShardID, len(cohort))
	for seat, key := range keys {
		shards[key&(1<<rankIndexBits-1)] = protocol.ShardID((seatOffset + seat) % shardCount)
	}
	return shards
}
