package schedule

import "github.com/salvora/salvora/internal/core/rootchain"

// MinRootHeaderLimit is the limit of a network with few shards.
const MinRootHeaderLimit = 120

// GetRootHeaderLimit returns the number of headers in a full root block. After a stall, a block with the whole backlog would
// time out too. Each shard gets two rounds of headers, so a backlog drains as fast as it arose.
func GetRootHeaderLimit(s *rootchain.State) int {
	return max(MinRootHeaderLimit, 4*len(s.ListOpenShards()))
}
