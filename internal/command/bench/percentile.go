package bench

import (
	"math/rand/v2"
	"time"
)

// latencySamples holds latencies in any order.
type latencySamples []time.Duration

// computePercentileMillis returns the nearest-rank percentile, or 0 without samples. It reorders s by
// quickselect, because a report that sorted 50 million samples for each grouping would take a minute.
func (s latencySamples) computePercentileMillis(percent int) float64 {
	for rank := (len(s)*percent+99)/100 - 1; len(s) > 0; {
		pivot := s[rand.N(len(s))]
		lowerCount := s.partitionBelow(pivot)
		if rank < lowerCount {
			s = s[:lowerCount]
			continue
		}
		skippedCount := lowerCount + s[lowerCount:].partitionBelow(pivot+1)
		if rank < skippedCount {
			return float64(pivot.Microseconds()) / 1000
		}
		s, rank = s[skippedCount:], rank-skippedCount
	}
	return 0
}

// partitionBelow moves the samples below limit to the front, and returns their number.
func (s latencySamples) partitionBelow(limit time.Duration) (count int) {
	for index, sample := range s {
		s[index], s[count] = s[count], sample
		count += int(uint64(sample-limit) >> 63) // A branch would be mispredicted half of the time.
	}
	return count
}
