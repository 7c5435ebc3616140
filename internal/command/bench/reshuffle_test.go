package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
)

func TestReshuffleImpactShowsAPause(t *testing.T) {
	const switchOffset = 19 * time.Second
	for _, test := range []struct {
		pause                                   time.Duration
		expectedP95Millis, expectedSwitchMillis float64
	}{{0, 1000, 1000}, {maxP95Excess, 1250, 1250}, {maxP95Excess + time.Millisecond, 1251, 1251}, {2 * time.Second, 3000, 3000}} {
		var schedule Schedule
		var outcomes []Outcome
		for offset := time.Duration(0); offset < 40*time.Second; offset += 100 * time.Millisecond {
			latency := time.Second
			if offset >= switchOffset {
				latency += max(switchOffset+test.pause-offset, 0)
			}
			schedule = append(schedule, Entry{Offset: offset})
			outcomes = append(outcomes, Outcome{Status: client.StatusSettled, EndLatency: latency})
		}
		report := buildReport(schedule, outcomes, 1)
		report.measureReshuffles(schedule, []time.Duration{switchOffset})
		impact := report.ReshuffleImpact
		require.InDelta(t, test.expectedP95Millis, impact.MaxP95Millis, 0)
		require.Equal(t, test.pause <= maxP95Excess, impact.IsInvisible)
		require.InDelta(t, test.expectedSwitchMillis, impact.SwitchSettleP99Millis, 0)
		require.InDelta(t, 1000, impact.SteadySettleP99Millis, 0)
		require.Len(t, impact.SettleP99MillisBySecond, 40)
		require.Equal(t, test.pause > time.Second, impact.SettledBySecond[21] == 0)
	}
}

func TestUnsettledPaymentsAcrossASecondsEdgeAreVisible(t *testing.T) {
	schedule, err := GenerateSchedule(Workload{Name: WorkloadUniform, Rate: 100, Duration: 10 * time.Second}, 10)
	require.NoError(t, err)
	outcomes := slices.Repeat([]Outcome{{Status: client.StatusSettled, EndLatency: time.Second}}, len(schedule))
	outcomes[490].Status = client.StatusCommitted
	require.True(t, measureInvisibility(schedule, outcomes).IsInvisible)
	outcomes[510].Status = client.StatusExpired
	require.Equal(t, Invisibility{MedianP95Millis: 1000, MaxP95Millis: 1000, MaxP99Millis: 1e9}, measureInvisibility(schedule, outcomes))
}
