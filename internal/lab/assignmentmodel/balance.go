package assignmentmodel

import (
	"math"
	"slices"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

const (
	// balanceTolerance is the largest deviation of a balanced committee.
	balanceTolerance = 0.05
	// deviationBinsPerUnit makes a bin of the deviation histogram 0.1% wide.
	deviationBinsPerUnit = 1000
)

// Balance describes the deviations of a run. A deviation is the relative difference between one
// committee's mean score in one epoch and the network's.
type Balance struct {
	MaxTrustDeviation      float64 `json:"max_trust_deviation"`
	MaxWorkShareDeviation  float64 `json:"max_work_share_deviation"`
	MaxCapacityDeviation   float64 `json:"max_capacity_deviation"`
	CapacityDeviationP50   float64 `json:"capacity_deviation_p50"`
	CapacityDeviationP99   float64 `json:"capacity_deviation_p99"`
	BalancedCommitteeShare float64 `json:"balanced_committee_share"` // With all three deviations within balanceTolerance.
	BalancedShare          float64 `json:"balanced_share"`           // Of epochs in which that holds for every committee.
	// MaxQuorumCapacityDeviation compares the slowest member of each committee's fastest quorum, which
	// limits the committee's throughput, with the median of that capacity over the committees.
	MaxQuorumCapacityDeviation float64 `json:"max_quorum_capacity_deviation"`
}

// balanceStatistics accumulates a Balance.
type balanceStatistics struct {
	balance                                Balance
	committeeCount, balancedCommitteeCount int
	epochCount, balancedEpochCount         int
	capacityHistogram                      []int
}

func (s *balanceStatistics) addEpoch(n *network, committees []committeeTotals) {
	trust := computeDeviations(committees, func(t committeeTotals) int { return t.trust })
	workShare := computeDeviations(committees, func(t committeeTotals) int { return t.workShare })
	capacity := computeDeviations(committees, func(t committeeTotals) int { return t.capacity })
	b, balancedCount := &s.balance, 0
	for index := range committees {
		b.MaxTrustDeviation, b.MaxCapacityDeviation = max(b.MaxTrustDeviation, trust[index]), max(b.MaxCapacityDeviation, capacity[index])
		b.MaxWorkShareDeviation = max(b.MaxWorkShareDeviation, workShare[index])
		s.capacityHistogram = incrementBin(s.capacityHistogram, int(math.Ceil(capacity[index]*deviationBinsPerUnit)))
		if max(trust[index], workShare[index], capacity[index]) <= balanceTolerance {
			balancedCount++
		}
	}
	b.MaxQuorumCapacityDeviation = max(b.MaxQuorumCapacityDeviation, computeQuorumDeviation(n))
	s.committeeCount, s.balancedCommitteeCount = s.committeeCount+len(committees), s.balancedCommitteeCount+balancedCount
	s.epochCount++
	if balancedCount == len(committees) {
		s.balancedEpochCount++
	}
}

func computeDeviations(committees []committeeTotals, getSum func(committeeTotals) int) []float64 {
	var sum, seatCount int
	for _, committee := range committees {
		sum, seatCount = sum+getSum(committee), seatCount+committee.seatCount
	}
	deviations := make([]float64, len(committees))
	for index, committee := range committees {
		// Immediate admission can leave a small committee empty.
		mean := computeRatio(getSum(committee), max(committee.seatCount, 1))
		deviations[index] = math.Abs(mean/computeRatio(sum, seatCount) - 1)
	}
	return deviations
}

func computeQuorumDeviation(n *network) float64 {
	byCommittee := make([][]reputation.Capacity, n.committeeCount)
	for _, cohort := range n.cohorts {
		for index := range cohort {
			v := &cohort[index]
			byCommittee[v.committee] = append(byCommittee[v.committee], v.score.Capacity)
		}
	}
	var limits []int
	for _, capacities := range byCommittee {
		slices.Sort(capacities)
		if len(capacities) > 0 {
			limits = append(limits, int(capacities[len(capacities)-protocol.ShardQuorum(len(capacities))]))
		}
	}
	slices.Sort(limits)
	median := limits[len(limits)/2]
	return computeRatio(max(median-limits[0], limits[len(limits)-1]-median), median)
}

// findCapacityDeviation returns the upper end of the bin that holds the given percentile.
func (s *balanceStatistics) findCapacityDeviation(percent int) float64 {
	bin := 0
	for count := s.capacityHistogram[0]; 100*count < percent*s.committeeCount; count += s.capacityHistogram[bin] {
		bin++
	}
	return computeRatio(bin, deviationBinsPerUnit)
}

func (s *balanceStatistics) buildBalance() Balance {
	b := s.balance
	b.CapacityDeviationP50, b.CapacityDeviationP99 = s.findCapacityDeviation(50), s.findCapacityDeviation(99)
	b.BalancedCommitteeShare = computeRatio(s.balancedCommitteeCount, s.committeeCount)
	b.BalancedShare = computeRatio(s.balancedEpochCount, s.epochCount)
	return b
}
