package checker

import (
	"cmp"
	"fmt"
)

const slotCount = 1 << slotBitCount

// ownership holds the owner of each slot at each slot version of the run.
type ownership struct {
	baseVersion uint64 // The newest among the heads of the first audit.
	tables      []*[slotCount]int
}

// buildOwnership takes the blocks in slot version order, and requires that all shards apply the same changes.
func buildOwnership(h *history, chains []chain, blocks []*Block, report *Report) *ownership {
	o := &ownership{tables: []*[slotCount]int{new([slotCount]int)}}
	for slot := range slotCount {
		o.tables[0][slot] = slot % cmp.Or(h.start.InitialShardCount, len(chains))
	}
	if h.before != nil {
		for slot, owner := range h.before.MovedSlots {
			o.tables[0][slot] = owner
		}
	}
	for _, shardBlocks := range chains {
		o.baseVersion = max(o.baseVersion, shardBlocks.getBase().SlotVersion)
	}
	var activations []*Block
	for _, block := range blocks {
		parent := chains[block.Shard].findBlock(block.Height - 1)
		if parent.IsInactive {
			activations = append(activations, block)
			continue
		}
		version := parent.SlotVersion
		for _, change := range block.SlotChanges {
			version++
			if version > o.baseVersion && !o.applyChange(version, change) {
				report.addViolation(Conservation, "%v gives slots %v to shard %d at slot version %d, unlike another shard", block, change.Slots, change.Owner, version)
			}
		}
		if block.SlotVersion != version {
			report.addViolation(Conservation, "%v has slot version %d, expected %d", block, block.SlotVersion, version)
		}
	}
	for _, block := range activations {
		var table [slotCount]int
		for _, change := range block.SlotChanges {
			for _, slot := range change.Slots {
				table[slot] = change.Owner
			}
		}
		if block.SlotVersion >= o.baseVersion && table != *o.getTable(block.SlotVersion) {
			report.addViolation(Conservation, "%v starts with other owners than those of slot version %d", block, block.SlotVersion)
		}
	}
	return o
}

// applyChange reports false if another change has led to version.
func (o *ownership) applyChange(version uint64, change SlotChange) bool {
	table := *o.getTable(version - 1)
	for _, slot := range change.Slots {
		table[slot] = change.Owner
	}
	if version-o.baseVersion == uint64(len(o.tables)) {
		o.tables = append(o.tables, &table)
	}
	return *o.getTable(version) == table
}

// getTable returns the first table for an earlier version: the slots in which they differ were frozen.
func (o *ownership) getTable(version uint64) *[slotCount]int {
	return o.tables[min(max(version, o.baseVersion)-o.baseVersion, uint64(len(o.tables)-1))]
}

// getOwner returns the shard of holder at the slot version of block.
func (o *ownership) getOwner(holder *account, block *Block) int {
	return o.getTable(block.SlotVersion)[holder.slot]
}

// isAtOrBefore orders two blocks whose shards own the same account. An owner's blocks have a higher slot
// version than those of the owner before it.
func (b *Block) isAtOrBefore(other *Block) bool {
	if b.Shard == other.Shard {
		return b.Height <= other.Height
	}
	return b.SlotVersion < other.SlotVersion
}

func validateSlotOwner(slot, owner, shardCount int) error {
	if slot < 0 || slot >= slotCount || owner < 0 || owner >= shardCount {
		return fmt.Errorf("slot %d has owner %d, expected a slot below %d and a shard below %d", slot, owner, slotCount, shardCount)
	}
	return nil
}
