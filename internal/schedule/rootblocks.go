package schedule

import "github.com/salvora/salvora/internal/core/rootchain"

// MinRootHeaderLimit is the limit of a network with few shards.
const MinRootHeaderLimit = 120

// GetRootHeaderLimit returns the number of headers in a full root block. After a stall, a block with the whole backlog would
// time out too. Each shard gets three rounds of headers, so a root at half its pace still drains a backlog.
func GetRootHeaderLimit(s *rootchain.State) int {
	return max(MinRootHeaderLimit, 6*len(s.ListOpenShards()))
}
