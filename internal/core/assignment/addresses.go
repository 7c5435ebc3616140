package assignment

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// SpreadAddresses gives each committee a member with a peer address, without which its members cannot connect (L8). It swaps
// entries of shards, the assignment of some movers, and only for a committee that has none. hasAddress is indexed like shards.
// stayerAddressCounts holds, by shard, the other members with an address.
func SpreadAddresses(shards []protocol.ShardID, hasAddress []bool, stayerAddressCounts []int) {
	counts := slices.Clone(stayerAddressCounts)
	for index, shard := range shards {
		if hasAddress[index] {
			counts[shard]++
		}
	}
	for index, shard := range shards {
		for donor := 0; counts[shard] == 0 && donor < len(shards); donor++ {
			if other := shards[donor]; hasAddress[donor] && counts[other] > 1 {
				shards[index], shards[donor] = other, shard
				counts[shard], counts[other] = 1, counts[other]-1
			}
		}
	}
}
