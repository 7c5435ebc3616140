package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
)

const (
	// A sliding window covers stepsPerWindow steps of scheduled send times.
	windowStep     = 250 * time.Millisecond
	stepsPerWindow = 4
	// maxP95Excess and maxWindowP99 are the limits within which reshuffles are invisible.
	maxP95Excess = 250 * time.Millisecond
	maxWindowP99 = 3 * time.Second
	// unsettledLatency stands for infinity, which JSON lacks.
	unsettledLatency = 1e9 * time.Millisecond
)

// Invisibility compares the settlement latencies in every 1 s of scheduled payments, stepped by 250 ms. An
// unsettled payment counts as 1e9 ms. A rejected transfer pays nobody, and does not count.
type Invisibility struct {
	MedianP95Millis float64 `json:"median_window_p95_ms"`
	MaxP95Millis    float64 `json:"max_window_p95_ms"`
	MaxP99Millis    float64 `json:"max_window_p99_ms"`
	// WorstStartSeconds is the start of the window of MaxP95Millis.
	WorstStartSeconds float64 `json:"worst_window_start_seconds"`
	IsInvisible       bool    `json:"invisible"`
}

func measureInvisibility(schedule Schedule, outcomes []Outcome) (result Invisibility) {
	getStep := func(offset time.Duration) int { return int((offset - 1) / windowStep) } // A step includes its end.
	steps := make([]latencySamples, max(getStep(schedule.getDuration())+1, stepsPerWindow))
	for row := range outcomes {
		step, outcome := &steps[getStep(schedule[row].Offset)], &outcomes[row]
		if outcome.Status == client.StatusSettled {
			*step = append(*step, outcome.EndLatency)
		} else if outcome.Status != client.StatusRejected {
			*step = append(*step, unsettledLatency)
		}
	}
	var p95Values []float64
	for start := range len(steps) - stepsPerWindow + 1 {
		window := slices.Concat(steps[start : start+stepsPerWindow]...)
		if len(window) == 0 {
			continue
		}
		p95 := window.computePercentileMillis(95)
		if p95Values = append(p95Values, p95); p95 > result.MaxP95Millis {
			result.MaxP95Millis, result.WorstStartSeconds = p95, float64(start)*windowStep.Seconds()
		}
		result.MaxP99Millis = max(result.MaxP99Millis, window.computePercentileMillis(99))
	}
	if slices.Sort(p95Values); len(p95Values) > 0 {
		result.MedianP95Millis = p95Values[(len(p95Values)-1)/2]
	}
	result.IsInvisible = result.MaxP95Millis <= result.MedianP95Millis+float64(maxP95Excess.Milliseconds()) &&
		result.MaxP99Millis <= float64(maxWindowP99.Milliseconds())
	return result
}

// FormatFigures describes the result in one line.
func (i Invisibility) FormatFigures() string {
	return fmt.Sprintf("1 s windows had a p95 of %.0f ms at the median and %.0f ms at %v s, and a p99 of up to %.0f ms",
		i.MedianP95Millis, i.MaxP95Millis, i.WorstStartSeconds, i.MaxP99Millis)
}
