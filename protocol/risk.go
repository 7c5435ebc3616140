package protocol

import "math"

const (
	// MaxEpochRisk is the highest ComputeEpochRisk that the genesis of a production network may have.
	MaxEpochRisk = 1e-9
	// RootEligiblePercent is the smallest share of validators from which the root is drawn (S15).
	RootEligiblePercent = 90

	attackerPercent = 20 // The assumed share of validators that attackers control.
)

// ComputeEpochRisk bounds the probability that, in one epoch, attackers with 20% of validatorCount
// validators hold a quorum of some shard committee or enough root seats to fork. p must be valid.
// The result uses floating point, so it is never an input to replicated state.
func (p Parameters) ComputeEpochRisk(validatorCount int) float64 {
	// Committee sizes differ by at most one.
	minSize, maxSize := validatorCount/p.ShardCount, (validatorCount+p.ShardCount-1)/p.ShardCount
	forgeryRisk := max(computeForgeryRisk(minSize), computeForgeryRisk(maxSize))
	return min(float64(p.ShardCount)*forgeryRisk+computeForkRisk(validatorCount, p.RootSize), 1)
}

// computeForgeryRisk returns the binomial tail from the ShardQuorum of seatCount seats.
func computeForgeryRisk(seatCount int) (risk float64) {
	const share = attackerPercent / 100.0
	for count := ShardQuorum(seatCount); count <= seatCount; count++ {
		risk += math.Exp(computeLogBinomial(seatCount, count) +
			float64(count)*math.Log(share) + float64(seatCount-count)*math.Log(1-share))
	}
	return risk
}

// computeForkRisk returns the hypergeometric tail from the overlap of two root quorums, when every
// attacker is eligible for the root.
func computeForkRisk(validatorCount, rootSize int) (risk float64) {
	eligibleCount := max(validatorCount*RootEligiblePercent/100, rootSize)
	attackerCount := validatorCount * attackerPercent / 100
	for count := 2*RootQuorum(rootSize) - rootSize; count <= min(rootSize, attackerCount); count++ {
		risk += math.Exp(computeLogBinomial(attackerCount, count) +
			computeLogBinomial(eligibleCount-attackerCount, rootSize-count) - computeLogBinomial(eligibleCount, rootSize))
	}
	return risk
}

// computeLogBinomial returns the natural logarithm of n choose k.
func computeLogBinomial(n, k int) float64 {
	return computeLogFactorial(n) - computeLogFactorial(k) - computeLogFactorial(n-k)
}

func computeLogFactorial(n int) float64 {
	result, _ := math.Lgamma(float64(n + 1))
	return result
}
