package checker

import (
	"cmp"
	"fmt"
	"slices"
)

// chain holds consecutive final blocks of one shard. The first is the base: the head at the start of
// the run, which is not replayed.
type chain []*Block

func (c chain) getBase() *Block { return c[0] }

func (c chain) getHead() *Block { return c[len(c)-1] }

// findBlock returns nil if height is outside the chain.
func (c chain) findBlock(height uint64) *Block {
	if height < c.getBase().Height || height > c.getHead().Height {
		return nil
	}
	return c[height-c.getBase().Height]
}

// buildChains returns one chain for each shard, and reports forks (P1).
func buildChains(h *history, blocks []Block, report *Report) ([]chain, error) {
	shardCount := h.start.ShardCount
	byShard := make([][]*Block, shardCount)
	for index := range blocks {
		block := &blocks[index]
		if err := validateBlock(block, shardCount); err != nil {
			return nil, fmt.Errorf("%v: %w", block, err)
		}
		byShard[block.Shard] = append(byShard[block.Shard], block)
	}
	chains := make([]chain, shardCount)
	for shard, observed := range byShard {
		baseHeight := h.getBaseHeight(shard)
		if baseHeight == 0 {
			positions := make([]uint64, shardCount)
			chains[shard] = chain{{Shard: shard, Sent: positions, Cursors: positions, IsInactive: shard >= cmp.Or(h.start.InitialShardCount, shardCount)}}
		}
		for _, block := range deduplicateBlocks(observed, report) {
			expected := baseHeight + uint64(len(chains[shard]))
			if block.Height > expected {
				return nil, fmt.Errorf("block %d of shard %d is missing", expected, shard)
			}
			if block.Height == expected {
				chains[shard] = append(chains[shard], block)
			}
		}
		if len(chains[shard]) == 0 {
			return nil, fmt.Errorf("block %d of shard %d, its head in the first audit, is missing", baseHeight, shard)
		}
		report.BlockCount += len(chains[shard]) - 1
	}
	return chains, nil
}

func validateBlock(block *Block, shardCount int) error {
	if block.Shard < 0 || block.Shard >= shardCount {
		return fmt.Errorf("shard is outside 0 to %d", shardCount-1)
	}
	if len(block.Sent) != shardCount || len(block.Cursors) != shardCount {
		return fmt.Errorf("sent has %d positions and cursors has %d, expected %d", len(block.Sent), len(block.Cursors), shardCount)
	}
	for _, change := range block.SlotChanges {
		for _, slot := range change.Slots {
			if err := validateSlotOwner(slot, change.Owner, shardCount); err != nil {
				return err
			}
		}
	}
	for _, delivery := range slices.Concat(block.Deliveries, block.Staged) {
		if delivery.Source < 0 || delivery.Source >= shardCount {
			return fmt.Errorf("delivery source is %d, expected 0 to %d", delivery.Source, shardCount-1)
		}
	}
	return nil
}

// deduplicateBlocks returns the first observation of each height, in height order.
func deduplicateBlocks(observed []*Block, report *Report) (distinct []*Block) {
	slices.SortStableFunc(observed, func(a, b *Block) int { return cmp.Compare(a.Height, b.Height) })
	var previous *Block
	for _, block := range observed {
		switch {
		case previous == nil:
		case block.Height == previous.Height:
			if block.Hash != previous.Hash {
				report.addViolation(Durability, "%v is final with hash %q and with hash %q", block, previous.Hash, block.Hash)
			}
			continue
		case block.Height == previous.Height+1 && block.Parent != previous.Hash:
			report.addViolation(Durability, "%v has parent %q, expected the final block %q", block, block.Parent, previous.Hash)
		}
		distinct, previous = append(distinct, block), block
	}
	return distinct
}
