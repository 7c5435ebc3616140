package bench

import (
	"context"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
)

const (
	// epochPollInterval is the resolution of a switch time.
	epochPollInterval = 100 * time.Millisecond
	// A transfer is around a switch if it is scheduled from switchLead before it until switchLag after it.
	switchLead = 3 * time.Second
	switchLag  = 5 * time.Second
	// throughputWindow is the span of settlement times over which throughput is compared with the load.
	throughputWindow = 5 * time.Second
)

// ReshuffleImpact describes what payers could notice of the epoch switches during a run.
type ReshuffleImpact struct {
	// SwitchSeconds holds the offsets at which the client first verified a block of each new epoch.
	SwitchSeconds []float64 `json:"switch_seconds"`
	// MinSettledShare is the lowest ratio of settled to offered transfers in a complete throughputWindow.
	MinSettledShare         float64   `json:"min_settled_share"`
	SwitchSettleP99Millis   float64   `json:"switch_settle_p99_ms"`
	SteadySettleP99Millis   float64   `json:"steady_settle_p99_ms"`
	SettleP99MillisBySecond []float64 `json:"settle_p99_ms_by_second"`
	// SettledBySecond counts by the time of settlement, up to the end of the schedule.
	SettledBySecond []float64 `json:"settled_by_second"`
}

// watchEpochs records the offset of each epoch switch until ctx ends.
func (l *load) watchEpochs(ctx context.Context) {
	for epoch := l.client.GetCheckpoint().Epoch; realtime.Sleep(ctx, epochPollInterval); {
		if current := l.client.GetCheckpoint().Epoch; current != epoch {
			epoch, l.switchOffsets = current, append(l.switchOffsets, time.Since(l.startTime))
		}
	}
}

// measureReshuffles sets ReshuffleImpact from the ascending switchOffsets.
func (r *Report) measureReshuffles(schedule Schedule, switchOffsets []time.Duration) {
	const steadyGroup, switchGroup = 0, 1
	phases := summarizeGroups(r.Outcomes, switchGroup+1, func(row int) int {
		offset := schedule[row].Offset
		if next, _ := slices.BinarySearch(switchOffsets, offset-switchLag); next < len(switchOffsets) && switchOffsets[next] <= offset+switchLead {
			return switchGroup
		}
		return steadyGroup
	})
	medianLatency := time.Duration(r.SettleP50Millis * float64(time.Millisecond))
	impact := ReshuffleImpact{
		SwitchSeconds:         []float64{},
		MinSettledShare:       computeMinSettledShare(schedule, r.Outcomes, medianLatency),
		SwitchSettleP99Millis: phases[switchGroup].SettleP99Millis,
		SteadySettleP99Millis: phases[steadyGroup].SettleP99Millis,
	}
	for _, offset := range switchOffsets {
		impact.SwitchSeconds = append(impact.SwitchSeconds, roundFigure(offset.Seconds()))
	}
	for _, second := range summarizeWindows(schedule, r.Outcomes, time.Second) {
		impact.SettleP99MillisBySecond = append(impact.SettleP99MillisBySecond, second.SettleP99Millis)
	}
	impact.SettledBySecond = make([]float64, len(impact.SettleP99MillisBySecond))
	for row := range r.Outcomes {
		outcome := &r.Outcomes[row]
		if second := int((schedule[row].Offset + outcome.EndLatency) / time.Second); outcome.Status == client.StatusSettled && second < len(impact.SettledBySecond) {
			impact.SettledBySecond[second]++
		}
	}
	r.ReshuffleImpact = impact
}

// computeMinSettledShare compares the settlements in each window with the transfers that were scheduled
// medianLatency earlier, so a constant latency gives 1.
func computeMinSettledShare(schedule Schedule, outcomes []Outcome, medianLatency time.Duration) float64 {
	offeredCounts, settledCounts := map[int]int{}, map[int]int{}
	for row, result := range outcomes {
		offset := schedule[row].Offset
		offeredCounts[int(offset/throughputWindow)]++
		if result.Status == client.StatusSettled {
			settledCounts[int((offset+result.EndLatency-medianLatency)/throughputWindow)]++
		}
	}
	share := 1.0
	// Window 0 is skipped: it loses its slow transfers to the next window, and gains none.
	for window := 1; window < int(schedule.getDuration()/throughputWindow); window++ {
		if offeredCount := offeredCounts[window]; offeredCount > 0 {
			share = min(share, float64(settledCounts[window])/float64(offeredCount))
		}
	}
	return roundFigure(share)
}
