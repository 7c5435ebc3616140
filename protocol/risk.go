package protocol

import (
	"fmt"
)

const (
	// MaxEpochRisk is the highest ComputeEpochRisk that the genesis of a production network may have.
	MaxEpochRisk = 1e-9
	// MinProductionValidators keeps a handful of seats from exceeding AssumedAttackerShare.
	MinProductionValidators = 64
	// RootEligiblePercent is the smallest share of validators from which the root is drawn (S15).
	RootEligiblePercent = 90
	// AssumedAttackerShare is the largest share of validators that attackers are assumed to control.
	AssumedAttackerShare = 0.2
)

// Risk holds upper bounds of the probability of each event in one epoch.
type Risk struct {
	OverThird      float64 `json:"over_third"`      // Attackers hold over a third of some shard committee.
	CommitteeStall float64 `json:"committee_stall"` // They can deny some shard committee its quorum.
	Forgery        float64 `json:"forgery"`         // They hold a quorum of some shard committee.
	RootForgery    float64 `json:"root_forgery"`    // They hold the quorum of some check group of the root.
	RootStall      float64 `json:"root_stall"`      // They can deny the root its quorum.
	RootFork       float64 `json:"root_fork"`       // They fill the overlap of two root quorums.
}

// ComputeRisk returns the Risk when attackers control attackerShare, in [0, 1), of validatorCount
// validators. p must be valid for validatorCount.
func (p Parameters) ComputeRisk(validatorCount int, attackerShare float64) Risk {
	attackerCount, rootSize := CountAttackers(validatorCount, attackerShare), p.GetRootSize(validatorCount)
	return Risk{
		OverThird:      p.ComputeCommitteeRisk(validatorCount, attackerShare, CountOverThird),
		CommitteeStall: p.ComputeCommitteeRisk(validatorCount, attackerShare, TimeoutQuorum),
		Forgery:        p.ComputeCommitteeRisk(validatorCount, attackerShare, ShardQuorum),
		RootForgery:    min(computeCheckGroupRisk(validatorCount, attackerCount, rootSize), 1),
		RootStall:      computeRootTail(validatorCount, attackerCount, rootSize, CountRootStallSeats(rootSize)),
		RootFork:       computeRootTail(validatorCount, attackerCount, rootSize, CountRootForkSeats(rootSize)),
	}
}

// ComputeEpochRisk bounds the probability of a forgery or a root fork in one epoch, at AssumedAttackerShare.
func (p Parameters) ComputeEpochRisk(validatorCount int) float64 {
	risk := p.ComputeRisk(validatorCount, AssumedAttackerShare)
	return min(risk.Forgery+risk.RootForgery+risk.RootFork, 1)
}

// computeBeaconRisk bounds the probability that attackers hold a threshold of one beacon key.
func (p Parameters) computeBeaconRisk(validatorCount int) float64 {
	holderCount := p.GetBeaconSize(validatorCount)
	return computeCommitteeTail(validatorCount, holderCount, AssumedAttackerShare, ShardQuorum(holderCount))
}

// ComputeCommitteeRisk returns the binomial union bound of the probability that, in one epoch, some
// shard committee has at least getThreshold(its size) attackers.
func (p Parameters) ComputeCommitteeRisk(validatorCount int, attackerShare float64, getThreshold func(seatCount int) int) float64 {
	// Committee sizes differ by at most one.
	shardCount := p.GetInitialShardCount()
	minSize, maxSize := validatorCount/shardCount, (validatorCount+shardCount-1)/shardCount
	tail := max(computeCommitteeTail(validatorCount, minSize, attackerShare, getThreshold(minSize)),
		computeCommitteeTail(validatorCount, maxSize, attackerShare, getThreshold(maxSize)))
	return min(float64(shardCount)*tail, 1)
}

// ComputeForgeryRisk returns Risk.Forgery for committees with the given sizes, which may differ by any amount.
func ComputeForgeryRisk(validatorCount int, sizes []int, attackerShare float64) (risk float64) {
	tailBySize := map[int]float64{}
	for _, size := range sizes {
		if _, isKnown := tailBySize[size]; !isKnown {
			tailBySize[size] = computeCommitteeTail(validatorCount, size, attackerShare, ShardQuorum(size))
		}
		risk += tailBySize[size]
	}
	return min(risk, 1)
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
	return int(float64(attackerShare*float64(validatorCount)) + tolerance)
}

// computeCommitteeTail bounds the probability of at least threshold attackers among seatCount members.
func computeCommitteeTail(validatorCount, seatCount int, attackerShare float64, threshold int) float64 {
	if CountAttackers(validatorCount, attackerShare) < threshold {
		return 0
	}
	return newBinomial(seatCount, attackerShare).computeTail(threshold)
}

// computeRootTail returns the hypergeometric probability of at least threshold attackers in the root,
// when every attacker is eligible for it.
func computeRootTail(validatorCount, attackerCount, rootSize, threshold int) float64 {
	return newRootSample(validatorCount, attackerCount, rootSize, rootSize).computeTail(threshold)
}

// newRootSample returns the distribution of the attackers among seatCount uniform seats of the root.
func newRootSample(validatorCount, attackerCount, rootSize, seatCount int) distribution {
	eligibleCount := max(validatorCount*RootEligiblePercent/100, rootSize, attackerCount)
	return newHypergeometric(seatCount, attackerCount, eligibleCount-attackerCount)
}
