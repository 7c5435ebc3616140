package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

const (
	healthSampleInterval = 500 * time.Millisecond
	healthWindowDuration = 5 * time.Second
)

// Health holds the measurements for HealthLimits.
type Health struct {
	Samples            []HealthSample `json:"samples"`
	Windows            []HealthWindow `json:"windows"`
	Epochs             []HealthEpoch  `json:"epochs"`
	PeakQueuedPayments int            `json:"peak_queued_payments"`
	PeakCreditBacklog  int            `json:"peak_credit_backlog"`
	SettledRates       []int          `json:"settled_rates,omitempty"` // by ThroughputLimit

	// These count from RepairLimit.From.
	StatusMillis     int64 `json:"status_ms,omitzero"`
	RepairMillis     int64 `json:"repair_ms,omitzero"`
	RepairReshuffles int   `json:"repair_reshuffles,omitzero"`
}

// HealthSample is one validator's status.
type HealthSample struct {
	Millis     int64                        `json:"ms"`
	Epoch      uint64                       `json:"epoch"`
	RootHeight uint64                       `json:"root_height"`
	Committees []*salvorav1.CommitteeHealth `json:"committees"` // worst first
	Repairs    []string                     `json:"repairs,omitempty"`
}

// HealthEpoch describes the members of each committee at the last sample of one epoch.
type HealthEpoch struct {
	Epoch     uint64 `json:"epoch"`
	EndMillis int64  `json:"end_ms"`
	// SlowCounts are the underprovisioned members, and BehindCounts those of them that are not caught up.
	SlowCounts   []int `json:"slow_members"`
	BehindCounts []int `json:"slow_members_behind"`
}

// HealthWindow covers healthWindowDuration of the load.
type HealthWindow struct {
	// These are by the payer's committee. A payment is settled in the window in which its client learns so.
	OfferedCounts []int `json:"offered"`
	SettledCounts []int `json:"settled"`
	// WorstCommitteeSettleP99Millis covers the offered payments.
	WorstCommitteeSettleP99Millis float64 `json:"worst_committee_settle_p99_ms"`
}

// sampleHealth asks one validator at a time, as `salvora status` does, until the end of the load. It
// returns nil at once if the scenario has no health limits.
func (r *runner) sampleHealth(ctx context.Context, loadStart time.Time) *Health {
	if r.scenario.Limits.Health == nil {
		return nil
	}
	health := new(Health)
	for count := 0; time.Since(loadStart) < r.scenario.Workload.Duration.Duration && realtime.Sleep(ctx, healthSampleInterval); count++ {
		honest := r.monitor.listHonest()
		indices := slices.DeleteFunc(slices.Clone(honest), r.cluster.IsUnderprovisioned)
		if len(indices) == 0 {
			continue
		}
		if status := r.cluster.QueryValidators(ctx, []int{indices[count%len(indices)]})[0].Report; len(status.GetHealth()) > 0 {
			health.addSample(time.Since(loadStart).Milliseconds(), status, subtractIndices(honest, indices), r.monitor.listCaughtUp())
		}
	}
	return health
}

func (h *Health) addSample(millis int64, status *salvorav1.GetNetworkStatusResponse, slow, caughtUp []int) {
	h.Samples = append(h.Samples, HealthSample{millis, status.GetEpoch(), status.GetRootHeight(), status.GetHealth(), status.GetRepairs()})
	epoch := HealthEpoch{Epoch: status.GetEpoch(), EndMillis: millis}
	for _, shard := range status.GetShards() {
		members := slices.DeleteFunc(slices.Clone(slow), func(index int) bool { return !slices.Contains(shard.GetMembers(), uint32(index)) })
		epoch.SlowCounts = append(epoch.SlowCounts, len(members))
		epoch.BehindCounts = append(epoch.BehindCounts, len(subtractIndices(members, caughtUp)))
	}
	if last := len(h.Epochs) - 1; last < 0 || h.Epochs[last].Epoch < epoch.Epoch {
		h.Epochs = append(h.Epochs, epoch)
	} else if h.Epochs[last].Epoch == epoch.Epoch {
		h.Epochs[last] = epoch
	}
}

// findEpoch returns the newest epoch that was sampled by offset, or else that of the first sample.
func (h *Health) findEpoch(offset time.Duration) uint64 {
	epoch := h.Samples[0].Epoch
	for _, sample := range h.Samples {
		if sample.Millis <= offset.Milliseconds() {
			epoch = max(epoch, sample.Epoch)
		}
	}
	return epoch
}

// String returns one line of text.
func (h *Health) String() string {
	text := fmt.Sprintf("Peak queue: %d payments; peak credit backlog: %d", h.PeakQueuedPayments, h.PeakCreditBacklog)
	if len(h.SettledRates) > 0 {
		text += fmt.Sprintf("; settled per second: %v", h.SettledRates)
	}
	var slowCounts []int
	for _, epoch := range h.Epochs {
		slowCounts = append(slowCounts, slices.Max(epoch.SlowCounts))
	}
	if slices.ContainsFunc(slowCounts, func(count int) bool { return count > 0 }) {
		text += fmt.Sprintf("; most slow members of a committee, by epoch: %v", slowCounts)
	}
	if h.StatusMillis > 0 {
		text += fmt.Sprintf("; status named the committee after %v; repaired after %v and %d reshuffles",
			convertMillis(h.StatusMillis), convertMillis(h.RepairMillis), h.RepairReshuffles)
	}
	return text
}

func measureHealthWindows(report *bench.Report, schedule bench.Schedule, duration time.Duration) (windows []HealthWindow) {
	for start := time.Duration(0); start < duration; start += healthWindowDuration {
		interval := LatencyLimit{From: Duration{start}, Until: Duration{start + healthWindowDuration}}
		offered := report.FilterRows(schedule, interval.isCovered)
		window := HealthWindow{
			SettledCounts:                 countSettled(report, schedule, start, interval.Until.Duration),
			WorstCommitteeSettleP99Millis: offered.WorstCommitteeSettleP99Millis,
		}
		for _, committee := range offered.ByPayerCommittee {
			window.OfferedCounts = append(window.OfferedCounts, committee.Submitted)
		}
		windows = append(windows, window)
	}
	return windows
}

// countSettled returns, by the payer's committee, the number of payments that settled in [from, until).
func countSettled(report *bench.Report, schedule bench.Schedule, from, until time.Duration) []int {
	counts := make([]int, len(report.ByPayerCommittee))
	for row, outcome := range report.Outcomes {
		if settleTime := schedule[row].Offset + outcome.EndLatency; outcome.Status == client.StatusSettled && settleTime >= from && settleTime < until {
			counts[outcome.PayerShard]++
		}
	}
	return counts
}
