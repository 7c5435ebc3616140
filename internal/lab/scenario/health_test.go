package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/bench"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

// newRepairReport extends newOutageReport to 45 s. Epochs last 5 s, and the status names committee 0 at 13 s.
func newRepairReport() (*Report, bench.Schedule) {
	report, schedule := newOutageReport()
	report.Health = new(Health)
	for second := range int64(45) {
		worst := &salvorav1.CommitteeHealth{Condition: "healthy"}
		if second >= 13 && second < 24 {
			worst = &salvorav1.CommitteeHealth{Condition: "lagging", QueuedPayments: 100, CreditBacklog: 200}
		}
		report.Health.Samples = append(report.Health.Samples,
			HealthSample{Millis: second * 1000, Epoch: uint64(second / 5), Committees: []*salvorav1.CommitteeHealth{worst}})
		if second >= 30 {
			schedule = append(schedule, bench.Entry{Offset: time.Duration(second) * time.Second})
			report.Outcomes = append(report.Outcomes, bench.Outcome{Status: client.StatusSettled, EndLatency: time.Second})
		}
	}
	return report, schedule
}

func TestSlowMembersAreCountedForEachEpoch(t *testing.T) {
	var health Health
	shards := []*salvorav1.ShardStatus{{Members: []uint32{0, 1, 2}}, {Members: []uint32{3, 4, 5}}}
	for millis, epoch := range []uint64{1, 1, 2, 1} { // The last sample is from a lagging validator.
		health.addSample(int64(millis), &salvorav1.GetNetworkStatusResponse{Epoch: epoch, Shards: shards}, []int{0, 1, 5}, []int{1, 2, 5})
	}
	require.Equal(t, []HealthEpoch{{1, 1, []int{2, 1}, []int{1, 0}}, {2, 2, []int{2, 1}, []int{1, 0}}}, health.Epochs)
}

func TestHealthLimitsDetectViolations(t *testing.T) {
	for limits, expectedViolation := range map[string]string{
		`max_queued_payments = 100, max_credit_backlog = 200`:                      "",
		`throughput = [{ from = "1s", until = "10s", min_rate = 9 }]`:              "",
		`repair = { committee = 0, from = "10s", status_time = "3s", epochs = 3 }`: "",

		`max_queued_payments = 99`:                                                 "a leader queued 100",
		`max_credit_backlog = 199`:                                                 "a backlog reached 200",
		`throughput = [{ from = "11s", until = "21s", min_rate = 8 }]`:             "7 payments per second settled",
		`repair = { committee = 0, from = "10s", status_time = "2s", epochs = 3 }`: "status_time is 2s, but it was 3s",
		`repair = { committee = 1, from = "10s", status_time = "9s", epochs = 3 }`: "never named committee 1",
		`repair = { committee = 0, from = "10s", status_time = "3s", epochs = 2 }`: "took 15s and 3 reshuffles",
	} {
		s, err := parseScenario([]byte(`cluster = { validators = 9, committees = 3, accounts = 9 }
workload = { rate = 9, duration = "45s" }
limits = { health = { ` + limits + ` } }`))
		require.NoError(t, err)
		report, schedule := newRepairReport()
		s.Limits.Health.checkReport(report, schedule, s)
		if expectedViolation == "" {
			require.Empty(t, report.Violations, limits)
		} else {
			require.Len(t, report.Violations, 1, limits)
			require.Contains(t, report.Violations[0], expectedViolation)
		}
	}
}
