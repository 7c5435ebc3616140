package protocol

import (
	"fmt"
	"math"
)

const (
	// MaxEpochRisk is the highest ComputeEpochRisk that the genesis of a production network may have.
	MaxEpochRisk = 1e-9
	// RootEligiblePercent is the smallest share of validators from which the root is drawn (S15).
	RootEligiblePercent = 90
	// AssumedAttackerShare is the largest share of validators that attackers are assumed to control.
	AssumedAttackerShare = 0.2
)

// Risk holds upper bounds of the probability of each event in one epoch. It uses floating point, so
// it is never an input to replicated state.
type Risk struct {
	OverThird      float64 `json:"over_third"`      // Attackers hold over a third of some shard committee.
	CommitteeStall float64 `json:"committee_stall"` // They can deny some shard committee its quorum.
	Forgery        float64 `json:"forgery"`         // They hold a quorum of some shard committee.
	RootStall      float64 `json:"root_stall"`      // They can deny the root its quorum.
	RootFork       float64 `json:"root_fork"`       // They fill the overlap of two root quorums.
}

// ComputeRisk returns the Risk when attackers control attackerShare, in [0, 1), of validatorCount
// validators. p must be valid for validatorCount.
func (p Parameters) ComputeRisk(validatorCount int, attackerShare float64) Risk {
	attackerCount := CountAttackers(validatorCount, attackerShare)
	return Risk{
		OverThird:      p.ComputeCommitteeRisk(validatorCount, attackerShare, CountOverThird),
		CommitteeStall: p.ComputeCommitteeRisk(validatorCount, attackerShare, TimeoutQuorum),
		Forgery:        p.ComputeCommitteeRisk(validatorCount, attackerShare, ShardQuorum),
		RootStall:      computeRootTail(validatorCount, attackerCount, p.RootSize, CountRootStallSeats(p.RootSize)),
		RootFork:       computeRootTail(validatorCount, attackerCount, p.RootSize, CountRootForkSeats(p.RootSize)),
	}
}

// ComputeEpochRisk bounds the probability of a forgery or a root fork in one epoch, at AssumedAttackerShare.
func (p Parameters) ComputeEpochRisk(validatorCount int) float64 {
	risk := p.ComputeRisk(validatorCount, AssumedAttackerShare)
	return min(risk.Forgery+risk.RootFork, 1)
}

// computeBeaconRisk bounds the probability that attackers hold a threshold of one beacon key.
func (p Parameters) computeBeaconRisk() float64 {
	holderCount := min(p.BeaconSize, p.RootSize)
	return computeBinomialTail(holderCount, AssumedAttackerShare, ShardQuorum(holderCount))
}

// ComputeCommitteeRisk returns the binomial union bound of the probability that, in one epoch, some
// shard committee has at least getThreshold(its size) attackers.
func (p Parameters) ComputeCommitteeRisk(validatorCount int, attackerShare float64, getThreshold func(seatCount int) int) float64 {
	// Committee sizes differ by at most one.
	minSize, maxSize := validatorCount/p.ShardCount, (validatorCount+p.ShardCount-1)/p.ShardCount
	tail := max(computeBinomialTail(minSize, attackerShare, getThreshold(minSize)),
		computeBinomialTail(maxSize, attackerShare, getThreshold(maxSize)))
	return min(float64(p.ShardCount)*tail, 1)
}

// CountOverThird returns the smallest count above one third of seatCount.
func CountOverThird(seatCount int) int { return seatCount/3 + 1 }

// CountRootStallSeats returns the number of absent members that leaves a root of seatCount without a quorum.
func CountRootStallSeats(seatCount int) int { return seatCount - RootQuorum(seatCount) + 1 }

// CountRootForkSeats returns the smallest overlap of two quorums in a root of seatCount.
func CountRootForkSeats(seatCount int) int { return 2*RootQuorum(seatCount) - seatCount }

// ValidateAttackerShare refuses a share outside [0, 1), and NaN.
func ValidateAttackerShare(share float64) error {
	if share >= 0 && share < 1 {
		return nil
	}
	return fmt.Errorf("attacker share is %v, expected a fraction in [0, 1) such as 0.2", share)
}

// CountAttackers returns attackerShare of validatorCount, rounded down.
func CountAttackers(validatorCount int, attackerShare float64) int {
	const tolerance = 1e-6 // In floating point, 0.29 * 100 is below 29.
	return int(attackerShare*float64(validatorCount) + tolerance)
}

// computeBinomialTail returns the probability of at least threshold attackers, which must be positive.
func computeBinomialTail(seatCount int, share float64, threshold int) (tail float64) {
	for count := threshold; count <= seatCount; count++ {
		tail += math.Exp(computeLogBinomial(seatCount, count) +
			float64(count)*math.Log(share) + float64(seatCount-count)*math.Log(1-share))
	}
	return tail
}

// computeRootTail returns the hypergeometric probability of at least threshold attackers in the root,
// when every attacker is eligible for it.
func computeRootTail(validatorCount, attackerCount, rootSize, threshold int) (tail float64) {
	eligibleCount := max(validatorCount*RootEligiblePercent/100, rootSize, attackerCount)
	honestCount := eligibleCount - attackerCount
	for count := max(threshold, rootSize-honestCount); count <= min(rootSize, attackerCount); count++ {
		tail += math.Exp(computeLogBinomial(attackerCount, count) +
			computeLogBinomial(honestCount, rootSize-count) - computeLogBinomial(eligibleCount, rootSize))
	}
	return min(tail, 1)
}

// computeLogBinomial returns the natural logarithm of n choose k.
func computeLogBinomial(n, k int) float64 {
	return computeLogFactorial(n) - computeLogFactorial(k) - computeLogFactorial(n-k)
}

func computeLogFactorial(n int) float64 {
	result, _ := math.Lgamma(float64(n + 1))
	return result
}
