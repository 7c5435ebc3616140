package protocol

import "cmp"

// The active shards are those with the lowest IDs. An inactive one owns no slot, and the root records no block of it
// after the one that empties its state.

// GetInitialShardCount returns the number of shards that are active at genesis.
func (p Parameters) GetInitialShardCount() int { return cmp.Or(p.InitialShardCount, p.ShardCount) }

// NewGenesisSlotTable returns the owners of the slots at genesis.
func (p Parameters) NewGenesisSlotTable() *SlotTable { return NewSlotTable(p.GetInitialShardCount()) }

// WithShardCount returns p for a network that always has shardCount committees, whose risks can then be computed.
func (p Parameters) WithShardCount(shardCount int) Parameters {
	p.ShardCount, p.CommitteeSize, p.InitialShardCount = shardCount, 0, 0
	return p
}

// CountActiveShards returns the number of shards that are active at RootHeight.
func (h *ShardHeader) CountActiveShards() int { return len(h.Sent) - h.Slots.InactiveCount }

// IsInactive reports whether the shard is inactive at RootHeight. The state after h then holds no record, and follows from h alone.
func (h *ShardHeader) IsInactive() bool {
	return h.Slots.InactiveCount > 0 && int(h.Shard) >= h.CountActiveShards()
}

// CountSlots returns the number of slots of each of shardCount shards, which must include every owner.
func (t *SlotTable) CountSlots(shardCount int) []int {
	counts := make([]int, shardCount)
	for _, owner := range t {
		counts[owner]++
	}
	return counts
}
