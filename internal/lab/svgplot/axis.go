package svgplot

import (
	"math"
	"strconv"
)

const maxTickIntervals = 8

// BuildLinearAxis returns ticks at round values, and the value of the last one, which is at least maximum.
func BuildLinearAxis(maximum float64) (ticks []Tick, limit float64) {
	maximum = max(maximum, 1)
	magnitude := math.Pow10(int(math.Floor(math.Log10(maximum / maxTickIntervals))))
	var step float64
	for _, factor := range []float64{10, 5, 2, 1} {
		if factor*magnitude*maxTickIntervals >= maximum {
			step = factor * magnitude
		}
	}
	intervalCount := math.Ceil(maximum / step)
	for index := 0.0; index <= intervalCount; index++ {
		ticks = append(ticks, Tick{index / intervalCount, strconv.FormatFloat(index*step, 'f', -1, 32)})
	}
	return ticks, intervalCount * step
}
