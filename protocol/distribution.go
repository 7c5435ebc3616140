package protocol

// distribution is a unimodal distribution on the integers from minimum to maximum.
//
// Root sizes and exits depend on its results, so they must be equal on every machine. It uses only the four
// operations that IEEE 754 defines exactly, and each conversion to float64 forbids a fused multiply-add.
type distribution struct {
	minimum, maximum, mean int
	// getRatio returns the probability of count+1 divided by that of count.
	getRatio func(count int) float64
}

// computeTail returns the probability of at least threshold. Weights start at the mean, so none overflows.
func (d distribution) computeTail(threshold int) float64 {
	var tail, total float64
	addWeight := func(count int, weight float64) {
		if total += weight; count >= threshold {
			tail += weight
		}
	}
	start := min(max(d.mean, d.minimum), d.maximum)
	addWeight(start, 1)
	for count, weight := start, 1.0; count < d.maximum; count++ {
		weight = float64(weight * d.getRatio(count))
		addWeight(count+1, weight)
	}
	for count, weight := start-1, 1.0; count >= d.minimum; count-- {
		weight = float64(weight / d.getRatio(count))
		addWeight(count, weight)
	}
	return tail / total
}

// newBinomial returns the distribution of the attackers among seatCount independent draws.
func newBinomial(seatCount int, attackerShare float64) distribution {
	odds := attackerShare / (1 - attackerShare)
	return distribution{0, seatCount, int(float64(seatCount) * attackerShare), func(count int) float64 {
		return float64(seatCount-count) * odds / float64(count+1)
	}}
}

// newHypergeometric returns the distribution of the attackers among seatCount draws without replacement.
func newHypergeometric(seatCount, attackerCount, honestCount int) distribution {
	mean := seatCount * attackerCount / (attackerCount + honestCount)
	return distribution{max(seatCount-honestCount, 0), min(seatCount, attackerCount), mean, func(count int) float64 {
		return float64((attackerCount-count)*(seatCount-count)) / float64((count+1)*(honestCount-seatCount+count+1))
	}}
}
