package checker

import (
	"cmp"
	"slices"
)

// getPrices returns the fee and the account price of block.
func (h *history) getPrices(block *Block) (fee, accountPrice uint64) {
	if block.Upgrade.Version == 0 {
		return h.start.Fee, h.start.AccountPrice
	}
	return block.Upgrade.Fee, block.Upgrade.AccountPrice
}

// checkUpgrades requires that all shards change their prices at one root height, and only with a higher version.
func checkUpgrades(blocks []*Block, report *Report) {
	blocks = slices.SortedStableFunc(slices.Values(blocks), func(a, b *Block) int { return cmp.Compare(a.RootHeight, b.RootHeight) })
	for index := 1; index < len(blocks); index++ {
		previous, block := blocks[index-1], blocks[index]
		if block.Upgrade != previous.Upgrade && (block.RootHeight == previous.RootHeight || block.Upgrade.Version <= previous.Upgrade.Version) {
			report.addViolation(Conservation, "%v has rules %+v at root height %d, and %v has %+v at %d",
				block, block.Upgrade, block.RootHeight, previous, previous.Upgrade, previous.RootHeight)
		}
	}
}
