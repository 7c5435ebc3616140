package checker

import (
	"cmp"
	"slices"
)

// These values repeat docs/operations.md.
const (
	firstProtocolVersion = 4
	maxPriceFactor       = 2
)

// getPrices returns the fee and the account price of block.
func (h *history) getPrices(block *Block) (fee, accountPrice uint64) {
	if block.Upgrade.Version == 0 {
		return h.start.Fee, h.start.AccountPrice
	}
	return block.Upgrade.Fee, block.Upgrade.AccountPrice
}

// checkUpgrades requires that all shards change their prices at one root height, only with a higher version, and by at
// most maxPriceFactor for each version (S26).
func checkUpgrades(h *history, chains []chain, report *Report) {
	blocks := slices.DeleteFunc(slices.Concat(chains...), func(block *Block) bool { return block.Height == 0 })
	slices.SortStableFunc(blocks, func(a, b *Block) int { return cmp.Compare(a.RootHeight, b.RootHeight) })
	for index := 1; index < len(blocks); index++ {
		previous, block := blocks[index-1], blocks[index]
		if block.Upgrade == previous.Upgrade {
			continue
		}
		previousVersion := cmp.Or(previous.Upgrade.Version, firstProtocolVersion)
		if block.RootHeight == previous.RootHeight || block.Upgrade.Version <= previousVersion {
			report.addViolation(Conservation, "%v has rules %+v at root height %d, and %v has %+v at %d",
				block, block.Upgrade, block.RootHeight, previous, previous.Upgrade, previous.RootHeight)
			continue
		}
		report.UpgradeCount++
		fee, accountPrice := h.getPrices(previous)
		if steps := block.Upgrade.Version - previousVersion; !isPriceInRange(fee, block.Upgrade.Fee, steps) || !isPriceInRange(accountPrice, block.Upgrade.AccountPrice, steps) {
			report.addViolation(Conservation, "%v has rules %+v after a fee of %d and an account price of %d, expected a factor of at most %d for each version",
				block, block.Upgrade, fee, accountPrice, maxPriceFactor)
		}
	}
}

// isPriceInRange reports whether upgradeCount upgrades can lead from previous to price. One can set a price that was 0 to any value.
func isPriceInRange(previous, price, upgradeCount uint64) bool {
	lower, higher := min(previous, price), max(previous, price)
	for range min(upgradeCount, 64) {
		lower = multiplySaturating(lower, maxPriceFactor)
	}
	return previous == 0 || higher <= lower
}
