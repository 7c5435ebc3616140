package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/protocol"
)

// newOutageReport returns 30 s of payments between 3 committees, which settle in 1 s. Committee 0 applies
// no credits from 10 s to 24 s, and the fault is healed at 20 s.
func newOutageReport() (*Report, bench.Schedule) {
	const shardCount = 3
	report := &Report{
		Report: &bench.Report{Latencies: bench.Latencies{ByPayerCommittee: make([]bench.Summary, shardCount)}, ReshuffleCount: 2, Passed: true},
		Faults: []FaultResult{{Action: ActionPartition, StartMillis: 10_000}, {Action: ActionHeal, StartMillis: 20_000}},
	}
	var schedule bench.Schedule
	for offset := time.Duration(0); offset < 30*time.Second; offset += time.Second {
		for pair := range protocol.ShardID(shardCount * shardCount) {
			outcome := bench.Outcome{Status: client.StatusSettled, PayerShard: pair / shardCount, PayeeShard: pair % shardCount, EndLatency: time.Second}
			if outcome.PayeeShard == 0 && outcome.PayerShard != 0 && offset >= 10*time.Second {
				outcome.EndLatency = max(24*time.Second-offset, time.Second)
			}
			schedule, report.Outcomes = append(schedule, bench.Entry{Offset: offset}), append(report.Outcomes, outcome)
		}
	}
	return report, schedule
}

func TestLimitsDetectViolations(t *testing.T) {
	for limits, expectedViolation := range map[string]string{
		`resume_time = "4s", min_reshuffles = 2, max_expired = 1`: "",
		`max_switch_p99_ratio = 1.5`:                              "",
		`latency = [{ settle_p99 = "1s", avoid_committee = 0 }]`:  "",
		`latency = [{ settle_p99 = "1s", until = "10s" }]`:        "",
		`latency = [{ settle_p99 = "1s", from = "23s" }]`:         "",

		`resume_time = "3.9s"`:               "after faults[1] it was 4s",
		`invisible_reshuffles = true`:        "a p99 of up to 3100 ms",
		`max_switch_p99_ratio = 1.25`:        "1300 ms around switches",
		`min_reshuffles = 3`:                 "the load spanned 2",
		`max_expired = 0`:                    "1 transfers expired",
		`latency = [{ settle_p99 = "13s" }]`: "it was 14s",
	} {
		s, err := parseScenario([]byte(`cluster.shape = "small"` + "\n" + `workload = { rate = 9, duration = "30s" }` + "\nlimits = {" + limits + "}"))
		require.NoError(t, err)
		report, schedule := newOutageReport()
		report.Expired = 1
		report.ReshuffleImpact = bench.ReshuffleImpact{Invisibility: bench.Invisibility{MaxP99Millis: 3100}, SwitchSettleP99Millis: 1300, SteadySettleP99Millis: 1000}
		s.Limits.checkReport(report, schedule)
		require.Equal(t, expectedViolation == "", report.Passed, "%s: %q", limits, report.Violations)
		if !report.Passed {
			require.Len(t, report.Violations, 1)
			require.Contains(t, report.Violations[0], expectedViolation)
		}
	}
}

func TestCommitteeThatNeverResumesViolatesLimits(t *testing.T) {
	report, schedule := newOutageReport()
	for row := range schedule {
		if report.Outcomes[row].PayerShard == 2 && schedule[row].Offset >= 20*time.Second {
			report.Outcomes[row].Status = client.StatusExpired
		}
	}
	limit := Duration{20 * time.Second}
	limits := Limits{ResumeTime: limit, Latency: []LatencyLimit{{SettleP99: limit, Until: Duration{time.Minute}}}}
	limits.checkReport(report, schedule)
	require.Len(t, report.Violations, 2)
	require.Contains(t, report.Violations[0], "settled no payment sent after faults[1]")
}

func TestCheckWindows(t *testing.T) {
	report := &Report{Report: &bench.Report{}}
	for _, p99 := range []float64{1000, 6500, 2000, 3500, 1000} {
		report.Windows = append(report.Windows, bench.Summary{SettleP99Millis: p99})
	}
	limits := Limits{MaxWindowP99: Duration{6 * time.Second}, MaxSlowTime: Duration{20 * time.Second}}
	limits.checkWindows(report)
	require.Equal(t, []string{
		"limits.max_window_p99 is 6s, but window 1 has 6.5s", "limits.max_slow_time is 20s, but windows with a p99 above 3s span 30s",
	}, report.Violations)
}
