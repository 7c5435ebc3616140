package receipt

import (
	"sync/atomic"

	"github.com/salvora/salvora/protocol"
)

// ownerBits is the width of the shard in an entry of an ownerCache. The slot version has the other bits.
const ownerBits = 16

// ownerCache holds the newest proven owner of each slot, with the slot version of its proof. A stale
// entry costs one hop, because every node routes every request. It is safe for concurrent use.
type ownerCache [protocol.SlotCount]atomic.Uint64

func newOwnerCache(shardCount int) *ownerCache {
	cache := new(ownerCache)
	for slot, owner := range protocol.NewSlotTable(shardCount) {
		cache[slot].Store(uint64(owner))
	}
	return cache
}

func (c *ownerCache) getOwner(slot protocol.Slot) (protocol.ShardID, protocol.SlotVersion) {
	entry := c[slot].Load()
	return protocol.ShardID(entry), protocol.SlotVersion(entry >> ownerBits)
}

// recordOwner reports false, and changes nothing, if the cache holds a newer version.
func (c *ownerCache) recordOwner(slot protocol.Slot, owner protocol.ShardID, version protocol.SlotVersion) bool {
	for {
		known := c[slot].Load()
		if version < protocol.SlotVersion(known>>ownerBits) {
			return false
		}
		if c[slot].CompareAndSwap(known, uint64(version)<<ownerBits|uint64(owner)) {
			return true
		}
	}
}
