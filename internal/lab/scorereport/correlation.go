package scorereport

import (
	"math"
	"slices"
)

// ComputeRankCorrelation returns Spearman's coefficient, or 0 if either series is constant.
func ComputeRankCorrelation(x, y []float64) float64 {
	xRanks, yRanks := computeCenteredRanks(x), computeCenteredRanks(y)
	var covariance, xVariance, yVariance float64
	for index, xRank := range xRanks {
		covariance += xRank * yRanks[index]
		xVariance += xRank * xRank
		yVariance += yRanks[index] * yRanks[index]
	}
	if covariance == 0 {
		return 0
	}
	return covariance / math.Sqrt(xVariance*yVariance)
}

// computeCenteredRanks returns ranks with a mean of zero. Equal values share their mean rank.
func computeCenteredRanks(values []float64) []float64 {
	sorted, ranks := slices.Sorted(slices.Values(values)), make([]float64, len(values))
	for index, value := range values {
		start, _ := slices.BinarySearch(sorted, value)
		end, _ := slices.BinarySearch(sorted, math.Nextafter(value, math.Inf(1)))
		ranks[index] = float64(start+end-len(values)) / 2
	}
	return ranks
}
