package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

// Limits are the requirements of a scenario beyond the ledger's guarantees. A zero field sets none.
type Limits struct {
	ResumeTime             Duration       `toml:"resume_time"`
	MaxWindowP99           Duration       `toml:"max_window_p99"`
	MaxSlowTime            Duration       `toml:"max_slow_time"`
	MinReshuffles          int            `toml:"min_reshuffles"`
	MaxExpired             *int           `toml:"max_expired"`
	MinPenalized           int            `toml:"min_penalized"`
	MaxPenaltyDelay        Duration       `toml:"max_penalty_delay"`
	MinTrust               int            `toml:"min_trust"`
	MinWorkShare           int            `toml:"min_work_share"`
	MaxMemoryMiB           int            `toml:"max_memory_mib"`
	MinCapacityCorrelation float64        `toml:"min_capacity_correlation"`
	MaxAttackerTermShare   float64        `toml:"max_attacker_term_share"`
	AttackersLoseWork      bool           `toml:"attackers_lose_work"`
	InvisibleReshuffles    bool           `toml:"invisible_reshuffles"`
	MaxSwitchP99Ratio      float64        `toml:"max_switch_p99_ratio"`
	MaxGrowth              float64        `toml:"max_growth"`
	Handover               HandoverLimits `toml:"handover"`
	Latency                []LatencyLimit `toml:"latency"`
	SlotMoves              SlotMoveLimits `toml:"slot_moves"`
	Changes                ChangeLimits   `toml:"changes"`
	Health                 *HealthLimits  `toml:"health"`
}

// LatencyLimit bounds the worst committee's p99 over the payments that are due in [From, Until).
type LatencyLimit struct {
	SettleP99      Duration `toml:"settle_p99"`
	From           Duration `toml:"from"`
	Until          Duration `toml:"until"`           // default: the end of the load
	AvoidCommittee *int     `toml:"avoid_committee"` // excludes the payments from and to it
	AvoidFlow      *int     `toml:"avoid_flow"`      // excludes the payments of this index in Workload.Flows
}

func (l *Limits) validate(s *Scenario) error {
	errs := []error{
		checkRange("limits.min_reshuffles", l.MinReshuffles, 0, math.MaxInt32),
		checkRange("limits.max_memory_mib", l.MaxMemoryMiB, 0, math.MaxInt32),
		checkRange("limits.min_penalized", l.MinPenalized, 0, math.MaxInt32),
		checkRange("limits.max_attacker_term_share", l.MaxAttackerTermShare, 0, 1),
		checkRange("limits.min_trust", l.MinTrust, 0, int(reputation.MaxTrust)),
		checkRange("limits.min_work_share", l.MinWorkShare, 0, int(reputation.MaxTrust)),
		checkRange("limits.min_capacity_correlation", l.MinCapacityCorrelation, 0, 1),
		checkRange("limits.max_switch_p99_ratio", l.MaxSwitchP99Ratio, 0, math.MaxInt32),
		l.Health.validate(s),
		checkRange("limits.max_growth", l.MaxGrowth, 0, math.MaxInt32),
		checkOptionalRange("limits.max_expired", l.MaxExpired, 0, math.MaxInt32),
		l.SlotMoves.validate(s),
	}
	for index := range l.Latency {
		limit, key := &l.Latency[index], fmt.Sprintf("limits.latency[%d]", index)
		limit.Until = cmp.Or(limit.Until, s.Workload.Duration)
		errs = append(errs,
			checkRange(key+".settle_p99", limit.SettleP99.Duration, time.Millisecond, maxDuration),
			checkInterval(key, limit.From, limit.Until, &s.Workload),
			checkOptionalRange(key+".avoid_flow", limit.AvoidFlow, 0, len(s.Workload.Flows)-1),
			checkOptionalRange(key+".avoid_committee", limit.AvoidCommittee, 0, s.Cluster.CommitteeCount-1),
		)
	}
	return errors.Join(errs...)
}

// checkReport adds the measurement of each limit to report, and a violation if it is exceeded.
func (l *Limits) checkReport(report *Report, schedule bench.Schedule) {
	if report.ReshuffleCount < l.MinReshuffles {
		report.addViolation("limits.min_reshuffles is %d, but the load spanned %d", l.MinReshuffles, report.ReshuffleCount)
	}
	if l.MaxExpired != nil && report.Expired > *l.MaxExpired {
		report.addViolation("limits.max_expired is %d, but %d transfers expired", *l.MaxExpired, report.Expired)
	}
	l.checkMemory(report)
	l.checkReshuffleImpact(report)
	l.checkGrowth(report)
	for index := range report.Faults {
		fault := &report.Faults[index]
		if !fault.Action.isRecovery() {
			continue
		}
		resumeTime, hasResumed := measureResumeTime(schedule, report.Report, convertMillis(fault.StartMillis))
		switch fault.ResumeMillis = resumeTime.Milliseconds(); {
		case l.ResumeTime.Duration == 0:
		case !hasResumed:
			report.addViolation("limits.resume_time is %v, but a committee settled no payment sent after faults[%d]", l.ResumeTime, index)
		case resumeTime > l.ResumeTime.Duration:
			report.addViolation("limits.resume_time is %v, but after faults[%d] it was %v", l.ResumeTime, index, resumeTime)
		}
	}
	l.checkWindows(report)
	l.SlotMoves.checkReport(report, schedule)
	for index, limit := range l.Latency {
		covered := report.FilterRows(schedule, limit.isCovered)
		report.Latency = append(report.Latency, LatencyResult{covered.Summary, covered.WorstCommitteeSettleP99Millis})
		if p99 := convertMillis(covered.WorstCommitteeSettleP99Millis); covered.Settled == 0 {
			report.addViolation("limits.latency[%d] covers no settled payment", index)
		} else if p99 > limit.SettleP99.Duration {
			report.addViolation("limits.latency[%d].settle_p99 is %v, but it was %v", index, limit.SettleP99, p99)
		}
	}
}

func (l *Limits) checkMemory(report *Report) {
	if report.PeakMemoryMiB > l.MaxMemoryMiB {
		report.addViolation("limits.max_memory_mib is %d, but an honest validator used %d", l.MaxMemoryMiB, report.PeakMemoryMiB)
	}
}

// checkWindows bounds the p99 of each of the benchmark's windows, and the time from the start of the
// first window above slowSettleTime to the end of the last.
func (l *Limits) checkWindows(report *Report) {
	var slowIndices []int
	for index, window := range report.Windows {
		p99 := convertMillis(window.SettleP99Millis)
		if l.MaxWindowP99.Duration > 0 && p99 > l.MaxWindowP99.Duration {
			report.addViolation("limits.max_window_p99 is %v, but window %d has %v", l.MaxWindowP99, index, p99)
		}
		if p99 > slowSettleTime {
			slowIndices = append(slowIndices, index)
		}
	}
	if l.MaxSlowTime.Duration == 0 || len(slowIndices) == 0 {
		return
	}
	if slowTime := time.Duration(slices.Max(slowIndices)-slowIndices[0]+1) * bench.WindowDuration; slowTime > l.MaxSlowTime.Duration {
		report.addViolation("limits.max_slow_time is %v, but windows with a p99 above %v span %v", l.MaxSlowTime, slowSettleTime, slowTime)
	}
}

func (l *Limits) checkReshuffleImpact(report *Report) {
	impact := &report.ReshuffleImpact
	if l.InvisibleReshuffles && !impact.IsInvisible {
		report.addViolation("limits.invisible_reshuffles is true, but %s", impact.FormatFigures())
	}
	if l.MaxSwitchP99Ratio > 0 && impact.SwitchSettleP99Millis > l.MaxSwitchP99Ratio*impact.SteadySettleP99Millis {
		report.addViolation("limits.max_switch_p99_ratio is %v, but p99 was %v ms around switches and %v ms otherwise",
			l.MaxSwitchP99Ratio, impact.SwitchSettleP99Millis, impact.SteadySettleP99Millis)
	}
}

func (l *LatencyLimit) isCovered(entry *bench.Entry, outcome *bench.Outcome) bool {
	if l.AvoidCommittee != nil {
		if avoided := protocol.ShardID(*l.AvoidCommittee); outcome.PayerShard == avoided || outcome.PayeeShard == avoided {
			return false
		}
	}
	return (l.AvoidFlow == nil || int(entry.Flow) != *l.AvoidFlow+1) && entry.Offset >= l.From.Duration && entry.Offset < l.Until.Duration
}

// measureResumeTime returns the time from recoveryTime until each committee has both paid another one and
// been paid by another one, in settled payments that were due after recoveryTime. Such payments wait
// behind the backlog of the fault. A sole committee pays itself.
func measureResumeTime(schedule bench.Schedule, report *bench.Report, recoveryTime time.Duration) (resumeTime time.Duration, hasResumed bool) {
	const never = time.Duration(math.MaxInt64)
	shardCount := len(report.ByPayerCommittee)
	firstDebits := slices.Repeat([]time.Duration{never}, shardCount)
	firstCredits := slices.Repeat([]time.Duration{never}, shardCount)
	for row, outcome := range report.Outcomes {
		payer, payee, offset := outcome.PayerShard, outcome.PayeeShard, schedule[row].Offset-recoveryTime
		if offset >= 0 && outcome.Status == client.StatusSettled && (payer != payee || shardCount == 1) {
			firstDebits[payer] = min(firstDebits[payer], offset+outcome.EndLatency)
			firstCredits[payee] = min(firstCredits[payee], offset+outcome.EndLatency)
		}
	}
	if resumeTime = slices.Max(slices.Concat(firstDebits, firstCredits)); resumeTime == never {
		return 0, false
	}
	return resumeTime, true
}
