package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

const (
	healthSampleInterval = 500 * time.Millisecond
	healthWindowDuration = 5 * time.Second
	// minRepairedWindows is the number of windows at the end of the load that must be fast after a repair.
	minRepairedWindows = 4
	// slowSettleTime is the p99 above which a window is slow.
	slowSettleTime = 3 * time.Second
)

// HealthLimits are requirements on the worst committee. A zero field sets none.
type HealthLimits struct {
	MaxQueuedPayments int               `toml:"max_queued_payments"`
	MaxCreditBacklog  int               `toml:"max_credit_backlog"`
	Repair            *RepairLimit      `toml:"repair"`
	Throughput        []ThroughputLimit `toml:"throughput"`
}

// RepairLimit applies to a committee that becomes too slow at From.
type RepairLimit struct {
	Committee  int      `toml:"committee"`
	From       Duration `toml:"from"`
	StatusTime Duration `toml:"status_time"` // until the status leads with it, and not as healthy
	Epochs     int      `toml:"epochs"`      // until the last slow window has ended, in reshuffles and in time
}

// ThroughputLimit bounds the payments per second that settle in [From, Until).
type ThroughputLimit struct {
	MinRate int      `toml:"min_rate"`
	From    Duration `toml:"from"`
	Until   Duration `toml:"until"` // default: the end of the load
}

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

func (l *HealthLimits) validate(s *Scenario) error {
	if l == nil {
		return nil
	}
	errs := []error{
		checkRange("limits.health.max_queued_payments", l.MaxQueuedPayments, 0, math.MaxInt32),
		checkRange("limits.health.max_credit_backlog", l.MaxCreditBacklog, 0, math.MaxInt32),
	}
	if repair := l.Repair; repair != nil {
		errs = append(errs,
			checkRange("limits.health.repair.committee", repair.Committee, 0, s.Cluster.CommitteeCount-1),
			checkInterval("limits.health.repair", repair.From, s.Workload.Duration, &s.Workload),
			checkRange("limits.health.repair.status_time", repair.StatusTime.Duration, time.Millisecond, maxDuration),
			checkRange("limits.health.repair.epochs", repair.Epochs, 1, math.MaxUint8),
		)
	}
	for index := range l.Throughput {
		limit, key := &l.Throughput[index], fmt.Sprintf("limits.health.throughput[%d]", index)
		limit.Until = cmp.Or(limit.Until, s.Workload.Duration)
		errs = append(errs, checkRange(key+".min_rate", limit.MinRate, 1, maxRate), checkInterval(key, limit.From, limit.Until, &s.Workload))
	}
	return errors.Join(errs...)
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

func (l *HealthLimits) checkReport(report *Report, schedule bench.Schedule, s *Scenario) {
	if l == nil {
		return
	}
	health := report.Health
	if len(health.Samples) == 0 {
		report.addViolation("limits.health is set, but no validator answered a status request")
		return
	}
	health.Windows = measureHealthWindows(report.Report, schedule, s.Workload.Duration.Duration)
	for _, sample := range health.Samples {
		for _, committee := range sample.Committees {
			health.PeakQueuedPayments = max(health.PeakQueuedPayments, int(committee.GetQueuedPayments()))
			health.PeakCreditBacklog = max(health.PeakCreditBacklog, int(committee.GetCreditBacklog()))
		}
	}
	if l.MaxQueuedPayments > 0 && health.PeakQueuedPayments > l.MaxQueuedPayments {
		report.addViolation("limits.health.max_queued_payments is %d, but a leader queued %d", l.MaxQueuedPayments, health.PeakQueuedPayments)
	}
	if l.MaxCreditBacklog > 0 && health.PeakCreditBacklog > l.MaxCreditBacklog {
		report.addViolation("limits.health.max_credit_backlog is %d, but a backlog reached %d", l.MaxCreditBacklog, health.PeakCreditBacklog)
	}
	for index, limit := range l.Throughput {
		settledCount := 0
		for _, count := range countSettled(report.Report, schedule, limit.From.Duration, limit.Until.Duration) {
			settledCount += count
		}
		rate := int(float64(settledCount) / (limit.Until.Duration - limit.From.Duration).Seconds())
		health.SettledRates = append(health.SettledRates, rate)
		if rate < limit.MinRate {
			report.addViolation("limits.health.throughput[%d].min_rate is %d, but %d payments per second settled", index, limit.MinRate, rate)
		}
	}
	if l.Repair != nil {
		l.Repair.checkStatusTime(report)
		l.Repair.checkRepairTime(report, s.Cluster.getEpochDuration())
	}
}

func (l *RepairLimit) checkStatusTime(report *Report) {
	health := report.Health
	index := slices.IndexFunc(health.Samples, func(sample HealthSample) bool {
		worst := sample.Committees[0]
		return sample.Millis >= l.From.Milliseconds() &&
			int(worst.GetCommittee()) == l.Committee && worst.GetCondition() != rootchain.ConditionHealthy.String() &&
			worst.GetCondition() != rootchain.ConditionUnknown.String()
	})
	if index < 0 {
		report.addViolation("limits.health.repair.status_time is %v, but the status never named committee %d", l.StatusTime, l.Committee)
	} else if health.StatusMillis = health.Samples[index].Millis - l.From.Milliseconds(); health.StatusMillis > l.StatusTime.Milliseconds() {
		report.addViolation("limits.health.repair.status_time is %v, but it was %v", l.StatusTime, convertMillis(health.StatusMillis))
	}
}

func (l *RepairLimit) checkRepairTime(report *Report, epochDuration time.Duration) {
	health := report.Health
	windowCount := len(health.Windows) // up to the last slow one
	for windowCount > 0 && convertMillis(health.Windows[windowCount-1].WorstCommitteeSettleP99Millis) <= slowSettleTime {
		windowCount--
	}
	endTime := max(time.Duration(windowCount)*healthWindowDuration, l.From.Duration)
	repairTime := endTime - l.From.Duration
	health.RepairMillis, health.RepairReshuffles = repairTime.Milliseconds(), int(health.findEpoch(endTime)-health.findEpoch(l.From.Duration))
	if fastCount := len(health.Windows) - windowCount; fastCount < minRepairedWindows {
		report.addViolation("limits.health.repair: the load ends with %d windows within %v, expected at least %d", fastCount, slowSettleTime, minRepairedWindows)
	} else if health.RepairReshuffles > l.Epochs || repairTime > time.Duration(l.Epochs)*epochDuration {
		report.addViolation("limits.health.repair.epochs is %d, but the repair took %v and %d reshuffles", l.Epochs, repairTime, health.RepairReshuffles)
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
