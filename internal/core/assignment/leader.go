package assignment

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// maxWeightToMean caps a leader weight as a multiple of the mean, so that any 20% of the candidates
// get at most 40% of the draws.
const maxWeightToMean = 2

// slowWeightDivisor applies below half of the median capacity. A slow leader delays every payment of
// its term, so a share in proportion to its capacity would set the p99.
const slowWeightDivisor = 32

// computeWeight returns a value in [1, 2^46), so the weights of protocol.MaxValidators fit 62 bits.
func computeWeight(candidate Candidate) uint64 {
	return max(uint64(candidate.Trust), 1) * max(uint64(candidate.Capacity), 1)
}

// computeCappedWeights lowers the largest weights to the highest cap that is within maxWeightToMean
// of the mean after capping.
func computeCappedWeights(candidates []Candidate) []uint64 {
	weights := make([]uint64, len(candidates))
	byCapacity := slices.SortedFunc(slices.Values(candidates), func(a, b Candidate) int { return cmp.Compare(a.Capacity, b.Capacity) })
	for index, candidate := range candidates {
		weights[index] = computeWeight(candidate)
		if candidate.Capacity < byCapacity[(len(candidates)-1)/2].Capacity/2 {
			weights[index] = max(weights[index]/slowWeightDivisor, 1)
		}
	}
	count := uint64(len(weights))
	var lowerSum uint64
	for rank, weight := range slices.Sorted(slices.Values(weights)) {
		upperCount := count - uint64(rank)
		if weight*count > maxWeightToMean*(lowerSum+weight*upperCount) {
			limit := maxWeightToMean * lowerSum / (count - maxWeightToMean*upperCount)
			for index := range weights {
				weights[index] = min(weights[index], limit)
			}
			break
		}
		lowerSum += weight
	}
	return weights
}

// DrawLeaders returns count draws from candidates, which must not be empty, weighted by capped trust
// times capacity. Consecutive draws differ unless there is only one candidate.
func DrawLeaders(seed Seed, candidates []Candidate, count int) []protocol.ValidatorID {
	weights := computeCappedWeights(candidates)
	ends := make([]uint64, len(weights))
	var total uint64
	for index, weight := range weights {
		total += weight
		ends[index] = total
	}
	random := newGenerator(seed, labelLeaderDraw)
	leaders := make([]protocol.ValidatorID, count)
	var excludedStart, excludedWeight uint64
	for draw := range leaders {
		point := random.drawBelow(total - excludedWeight)
		if point >= excludedStart {
			point += excludedWeight
		}
		index, _ := slices.BinarySearch(ends, point+1)
		leaders[draw] = candidates[index].ID
		if len(candidates) > 1 {
			excludedStart, excludedWeight = ends[index]-weights[index], weights[index]
		}
	}
	return leaders
}

// OrderRelays returns candidates by descending weight. The seed scales each weight by a factor in
// [1, 2), so that validators of similar strength share the interior of the relay tree.
func OrderRelays(seed Seed, candidates []Candidate) []protocol.ValidatorID {
	type relay struct {
		id     protocol.ValidatorID
		weight uint64
	}
	random := newGenerator(seed, labelRelayOrder)
	relays := make([]relay, len(candidates))
	for index, candidate := range candidates {
		weight := computeWeight(candidate)
		relays[index] = relay{candidate.ID, weight + random.drawBelow(weight)}
	}
	slices.SortFunc(relays, func(a, b relay) int { return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(a.id, b.id)) })
	order := make([]protocol.ValidatorID, len(relays))
	for index := range relays {
		order[index] = relays[index].id
	}
	return order
}
