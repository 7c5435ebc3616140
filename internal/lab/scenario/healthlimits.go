package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/core/rootchain"
)

const (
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
