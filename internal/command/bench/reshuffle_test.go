package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
)

func TestReshuffleImpactShowsAPause(t *testing.T) {
	const switchOffset = 19 * time.Second
	for _, test := range []struct {
		pause                               time.Duration
		expectedShare, expectedSwitchMillis float64
	}{{0, 1, 1000}, {2 * time.Second, 0.8, 3000}} {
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
		require.InDelta(t, test.expectedShare, impact.MinSettledShare, 0)
		require.InDelta(t, test.expectedSwitchMillis, impact.SwitchSettleP99Millis, 0)
		require.InDelta(t, 1000, impact.SteadySettleP99Millis, 0)
		require.Len(t, impact.SettleP99MillisBySecond, 40)
		require.Equal(t, test.pause > 0, impact.SettledBySecond[21] == 0)
	}
}
