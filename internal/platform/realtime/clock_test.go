package realtime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
)

func TestClockFollowsOnlyALastingStep(t *testing.T) {
	const day = 24 * time.Hour
	origin := time.Unix(1_800_000_000, 0)
	filter := stepFilter{origin: origin}
	for _, sample := range []struct{ elapsed, wallOffset, suspendedTime, expectedOffset time.Duration }{
		{1 * time.Second, 2 * day, 0, 0},
		{4 * time.Second, 0, 0, 0},
		{5 * time.Second, -day, 0, 0},
		{8 * time.Second, 0, 0, 0},
		{100 * time.Second, day, 0, 0},
		{159 * time.Second, day, 0, 0},
		{160 * time.Second, day, 0, day},
		{161 * time.Second, 2 * day, day, 2 * day},
		{162 * time.Second, 2*day + time.Second, day, 2*day + time.Second},
	} {
		actual := filter.filterTime(origin.Add(sample.elapsed+sample.wallOffset), sample.elapsed, func() time.Duration { return sample.suspendedTime })
		require.Equal(t, sample.expectedOffset, actual.Sub(origin)-sample.elapsed, "%+v", sample)
	}
}

// A root quorum that follows a wrong step puts block time ahead, and no block follows until then.
func TestClockFollowsALargeForwardStepOnlyToAProvedTime(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct{ wallOffset, blockOffset, expectedOffset time.Duration }{
		"wrong step":                       {day, 0, 0},
		"wrong step and a leader's lead":   {day, 2 * time.Second, 0},
		"wrong step in a halt":             {time.Hour, -day, 0},
		"correction that blocks show":      {day, day, day},
		"clock that boots before a halt":   {day, day - time.Hour, day},
		"small correction in a halt":       {time.Minute, -day, time.Minute},
		"correction of a clock in advance": {-day, -day, -day},
	} {
		origin := time.Unix(1_800_000_000, 0)
		filter := stepFilter{origin: origin, needsBlockTime: true}
		var offset time.Duration
		for _, elapsed := range []time.Duration{0, 2 * time.Minute, time.Hour} {
			filter.blockTime = origin.Add(elapsed + test.blockOffset)
			offset = filter.filterTime(origin.Add(elapsed+test.wallOffset), elapsed, func() time.Duration { return 0 }).Sub(origin) - elapsed
		}
		require.Equal(t, test.expectedOffset, offset, name)
	}
}

// The blocks of a network that has followed the wrong step never show the right time.
func TestClockReturnsFromAWrongBackwardStep(t *testing.T) {
	const day = 24 * time.Hour
	origin := time.Unix(1_800_000_000, 0)
	filter := stepFilter{origin: origin, needsBlockTime: true, blockTime: origin}
	for index, offsets := range []struct{ wall, expected time.Duration }{{-90 * time.Second, -90 * time.Second}, {day, -90 * time.Second}, {0, 0}, {2 * time.Minute, 0}} {
		var now time.Time
		start := time.Duration(index) * time.Hour
		for _, elapsed := range []time.Duration{start, start + 2*time.Minute} {
			filter.blockTime = filter.origin.Add(elapsed)
			now = filter.filterTime(origin.Add(elapsed+offsets.wall), elapsed, func() time.Duration { return 0 })
		}
		require.Equal(t, offsets.expected, now.Sub(origin)-start-2*time.Minute, "step %d", index)
	}
}

// A development network follows such a step, and so does any validator that starts after it.
func TestClockIgnoresAWrongStepOfTwoMinutes(t *testing.T) {
	measureOffset := func(stepDuration time.Duration) time.Duration {
		origin := time.Unix(1_800_000_000, 0)
		filter := stepFilter{origin: origin}
		var actual time.Time
		for _, elapsed := range []time.Duration{0, stepDuration} {
			actual = filter.filterTime(origin.Add(elapsed+24*time.Hour), elapsed, func() time.Duration { return 0 })
		}
		return actual.Sub(origin) - stepDuration
	}
	knownbug.Expect(t, "N15", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Zero(t, measureOffset(2*time.Minute)) },
		Bound: func(t testing.TB) {
			require.Zero(t, measureOffset(time.Minute-time.Millisecond))
			require.Equal(t, 24*time.Hour, measureOffset(2*time.Minute))
		},
	})
}
