package protocol

import (
	"cmp"
	"sort"
)

const (
	// MaxRootForkRisk is the fork probability in one epoch for which the root is sized.
	MaxRootForkRisk = 1e-12
	// defaultMinRootSize makes every validator of a small network a root member, so that no draw can stall the root.
	defaultMinRootSize = 400
)

// GetRootSize returns the seats of the root committee while validatorCount validators are seated.
func (p Parameters) GetRootSize(validatorCount int) int {
	minSize := min(cmp.Or(p.RootSize, defaultMinRootSize), validatorCount)
	if p.Development && p.RootSize > 0 {
		return minSize
	}
	attackerCount := CountAttackers(validatorCount, AssumedAttackerShare)
	// The quorum is rounded, so the risk is lowest, and monotonic, at multiples of three seats.
	const step = 12
	isSafe := func(size int) bool {
		return size >= validatorCount || size >= minSize && computeRootTail(validatorCount, attackerCount, size, CountRootForkSeats(size)) <= MaxRootForkRisk
	}
	if isSafe(minSize) {
		return minSize
	}
	return min(step*sort.Search(MaxCommitteeSize/step, func(count int) bool { return isSafe(step * count) }), validatorCount)
}
