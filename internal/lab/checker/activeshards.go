package checker

import (
	"slices"
	"sort"
)

// checkActiveShards requires that a shard is inactive only without slots, and closes only when its streams are drained (S27).
func checkActiveShards(m *model, report *Report) {
	for _, blocks := range m.chains {
		for index, block := range blocks[1:] {
			switch parent := blocks[index]; {
			case parent.IsInactive && !block.IsInactive:
				report.ShardStartCount++
			case !parent.IsInactive && block.IsInactive:
				report.ShardCloseCount++
				checkDrainedStreams(m, block, report)
			}
			if !block.IsInactive {
				continue
			}
			if slot := slices.Index(m.owners.getTable(block.SlotVersion)[:], block.Shard); slot >= 0 && block.SlotVersion >= m.owners.baseVersion {
				report.addViolation(Conservation, "%v is inactive, but owns slot %d", block, slot)
			}
		}
	}
}

// checkDrainedStreams compares the block that closes a shard with the blocks of the others before and after its root height.
func checkDrainedStreams(m *model, closing *Block, report *Report) {
	for peer, blocks := range m.chains {
		count := sort.Search(len(blocks), func(index int) bool { return blocks[index].RootHeight >= closing.RootHeight })
		if count > 0 && blocks[count-1].Sent[closing.Shard] > closing.Cursors[peer] {
			report.addViolation(Atomicity, "%v closes its shard after %d credits of shard %d, but %v has sent %d",
				closing, closing.Cursors[peer], peer, blocks[count-1], blocks[count-1].Sent[closing.Shard])
		}
		if count < len(blocks) && blocks[count].Cursors[closing.Shard] < closing.Sent[peer] {
			report.addViolation(Atomicity, "%v closes its shard after sending %d credits to shard %d, but %v has applied %d",
				closing, closing.Sent[peer], peer, blocks[count], blocks[count].Cursors[closing.Shard])
		}
	}
}
