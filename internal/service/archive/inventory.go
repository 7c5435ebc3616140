package archive

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// shardInventory compares the blocks of which this validator is a holder with its segment files.
type shardInventory struct {
	// missing holds the heights that no intact file has yet, future ones included.
	missing heightSet
	// archived is the result of store.listArchivedHeights.
	archived heightSet
	// checkpointHeight is that of the shard's newest checkpoint when missing was computed.
	checkpointHeight protocol.Height
}

func getCheckpointHeight(root *rootchain.State, shard protocol.ShardID) protocol.Height {
	checkpoints := root.Shards[shard].Checkpoints
	return checkpoints[len(checkpoints)-1].Height
}

// updateInventory follows each change to the holder sets, the files or the newest checkpoint of shard. It tells the
// block store which blocks to keep: the missing ones with their parents, and those whose holders are not known yet.
func (e *environment) updateInventory(shard protocol.ShardID) {
	if e.root == nil {
		return
	}
	archived := e.store.listArchivedHeights(shard, e.retentionTime)
	missing := e.directory.listOwnHeights(shard, e.retentionTime).subtractSet(archived)
	e.inventories[shard] = shardInventory{missing, archived, getCheckpointHeight(e.root, shard)}
	retained := append(slices.Clone(missing), heightRange{e.root.GetHead(shard).Height + 1, unboundedHeight})
	for index := range retained {
		retained[index].first--
	}
	e.RetainBlocks(shard, newHeightSet(retained).hasHeight, e.MaxBytes)
}

// findMinHeight returns a lower bound of the height that query selects, which is exact for a query by height.
func (e *environment) findMinHeight(query protocol.SegmentQuery) protocol.Height {
	if query.Height > 0 {
		return query.Height
	}
	var height protocol.Height
	if sets := e.directory.findSets(query); len(sets) > 0 && sets[0].headTime <= query.Timestamp {
		height = sets[0].headHeight
	}
	for _, file := range e.store.files {
		if file.Shard == query.Shard && file.LastTime <= query.Timestamp {
			height = max(height, file.LastHeight)
		}
	}
	return height + 1
}
