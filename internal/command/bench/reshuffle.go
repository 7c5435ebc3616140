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
)

// ReshuffleImpact describes what payers could notice of the epoch switches during a run.
type ReshuffleImpact struct {
	// SwitchSeconds holds the offsets at which the client first verified a block of each new epoch.
	SwitchSeconds []float64 `json:"switch_seconds"`
	Invisibility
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
	impact := ReshuffleImpact{
		SwitchSeconds:         []float64{},
		Invisibility:          measureInvisibility(schedule, r.Outcomes),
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
