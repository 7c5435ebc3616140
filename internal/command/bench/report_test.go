package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
)

func TestReportGroupsByCommitteeAndWindow(t *testing.T) {
	schedule, outcomes := make(Schedule, 200), make([]Outcome, 200)
	for row := range schedule {
		schedule[row].Offset = time.Duration(row+1) * 100 * time.Millisecond
		outcomes[row] = Outcome{Status: client.StatusSettled, CommitLatency: time.Millisecond, EndLatency: time.Duration(row+1) * time.Millisecond}
	}
	outcomes[199].PayeeShard, outcomes[199].EndLatency = 1, 5*time.Second
	report := buildReport(schedule, outcomes, 2)

	require.Equal(t, Summary{
		Submitted: 200, Settled: 200, CommitP50Millis: 1, CommitP99Millis: 1, SettleP50Millis: 100, SettleP99Millis: 198, SettleMaxMillis: 5000,
	}, report.Summary)
	require.Equal(t, []Summary{report.Summary, {}}, report.ByPayerCommittee)
	require.Equal(t, 5000.0, report.WorstCommitteeSettleP99Millis)
	require.Len(t, report.Windows, 2)
	require.Equal(t, 150.0, report.Windows[1].SettleP50Millis)
	require.Equal(t, 200.0/25, report.SettledPerSecond)
}

func TestFailedTransfersCannotImproveLatency(t *testing.T) {
	failureMillis := float64(minFailureLatency.Milliseconds())
	for status, expected := range map[client.Status][2]float64{
		client.StatusRejected:  {1, 0},
		client.StatusCommitted: {1, failureMillis},
		client.StatusExpired:   {failureMillis, failureMillis},
		client.StatusBusy:      {failureMillis, failureMillis},
	} {
		report := buildReport(make(Schedule, 1), []Outcome{{Status: status, CommitLatency: time.Millisecond, EndLatency: time.Millisecond}}, 1)
		require.Equal(t, expected, [2]float64{report.CommitP99Millis, report.SettleP99Millis}, "status %s", status)
		require.Zero(t, report.SettledPerSecond)
	}
}

// BenchmarkTenMinuteRun covers the work before and after the load of 54 million transfers. It needs 6 GB.
func BenchmarkTenMinuteRun(b *testing.B) {
	for b.Loop() {
		startTime := time.Now()
		schedule, err := GenerateSchedule(Workload{Name: WorkloadRetail, Rate: 90_000, Duration: 10 * time.Minute}, 30_000_000)
		require.NoError(b, err)
		outcomes := make([]Outcome, len(schedule))
		for _, row := range schedule.sortRows() {
			entry := schedule[row]
			outcomes[row] = Outcome{Status: client.StatusSettled, CommitLatency: time.Duration(entry.Payer), EndLatency: time.Duration(entry.Payee)}
		}
		b.ReportMetric(time.Since(startTime).Seconds(), "schedule-s")
		startTime = time.Now()
		buildReport(schedule, outcomes, 1).measureReshuffles(schedule, []time.Duration{time.Minute})
		b.ReportMetric(time.Since(startTime).Seconds(), "report-s")
	}
}
