package assignment

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// BalanceSizes renumbers shards, the result of AssignCohort for seatOffset, so that the validators that
// do not fill a stratum go to the committees with the fewest stayers. It changes nothing until a join
// or an exit has changed a cohort's size. The renumbering is fixed before the seed, and depends on
// the number of stayers but not on who they are (S12).
func BalanceSizes(shards []protocol.ShardID, stayerCounts []int, seatOffset int) {
	shardCount := len(stayerCounts)
	getShard := func(seat int) int { return (seatOffset + seat) % shardCount }
	seats := make([]int, shardCount)
	for seat := range seats {
		seats[seat] = seat
	}
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(stayerCounts[getShard(a)], stayerCounts[getShard(b)]) })
	remainderCount := len(shards) % shardCount
	slices.Sort(seats[:remainderCount])
	slices.Sort(seats[remainderCount:])
	renumbered := make([]protocol.ShardID, shardCount)
	for index, seat := range seats {
		renumbered[getShard(index)] = protocol.ShardID(getShard(seat))
	}
	for index, shard := range shards {
		shards[index] = renumbered[shard]
	}
}
