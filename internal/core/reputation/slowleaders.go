package reputation

import (
	"maps"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// ReferencePercentile selects a mid-range machine if 40% of the honest validators are slow and 20% very fast, whatever
// a fifth pretends: slow ones then reach at most the 52nd percentile, and very fast ones start at the 64th.
const ReferencePercentile = 58

// slowLeaderDivisor, applied to the reference leader's peak rate, gives the peak rate below which a leader is slow.
const slowLeaderDivisor = 4

// findSlowLeaders returns the sorted leaders that found no member fast. They have measured their own link or
// processor. If their reports counted, a few of them would make a whole committee look equally slow, and so keep
// slow machines among its leaders. Liars are at most 40% of the leaders (L2), too few to raise the reference.
func findSlowLeaders(epochs []*Tally) (slowLeaders []protocol.ValidatorID) {
	ratesByLeader := make(map[protocol.ValidatorID][]Capacity)
	for _, tally := range epochs {
		for index := range tally.records {
			r := &tally.records[index]
			for _, m := range r.measurements[:min(r.measurementCount, maxEpochMeasurements)] {
				ratesByLeader[m.Leader] = append(ratesByLeader[m.Leader], m.Rate)
			}
		}
	}
	leaders := slices.Sorted(maps.Keys(ratesByLeader))
	peakRates := make([]Capacity, len(leaders))
	for index, leader := range leaders {
		rates := ratesByLeader[leader]
		slices.Sort(rates)
		peakRates[index] = rates[len(rates)*3/4] // The top fifth may be faked.
	}
	sorted := slices.Sorted(slices.Values(peakRates))
	for index, leader := range leaders {
		if peakRates[index] < sorted[len(sorted)*ReferencePercentile/100]/slowLeaderDivisor {
			slowLeaders = append(slowLeaders, leader)
		}
	}
	return slowLeaders
}

// omitSlowLeaders returns the measurements of the other leaders, or all measurements if those are too few for a score.
func (w Window) omitSlowLeaders(measurements []Measurement) []Measurement {
	others := slices.DeleteFunc(slices.Clone(measurements), func(m Measurement) bool {
		_, isSlow := slices.BinarySearch(w.slowLeaders, m.Leader)
		return isSlow
	})
	if len(others) < minMeasuringLeaders {
		return measurements
	}
	return others
}
