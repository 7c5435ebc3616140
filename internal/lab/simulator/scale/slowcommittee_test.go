package scale

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// startOnDesktops returns a network after its warm-up. editLimits may change each machine, which starts as one of that class.
func startOnDesktops(t *testing.T, options Options, editLimits func(id int, limits *hardware.Limits)) (*network, *protocol.Genesis) {
	initial, err := genesis.NewDevelopmentContext(t.Context(), genesis.Options{
		Seed: options.Seed, ValidatorCount: options.ValidatorCount, Parameters: options.GetParameters(options.ValidatorCount),
		Timestamp: hosttest.StartTime, AccountCount: 2000,
	})
	require.NoError(t, err)
	limits := make([]hardware.Limits, options.ValidatorCount)
	for id := range limits {
		require.NoError(t, limits[id].SetClass("desktop"))
		editLimits(id, &limits[id])
	}
	n := newNetwork(options, limits)
	require.NoError(t, n.startValidators(t.Context(), initial))
	require.NoError(t, n.runFor(t.Context(), options.WarmUp))
	return n, initial.Genesis
}

// runOnDesktops runs the load of options on machines of that class, whose cores getCores replaces unless it returns 0.
func runOnDesktops(t *testing.T, options Options, getCores func(id int) float64) *Report {
	n, initial := startOnDesktops(t, options, func(id int, limits *hardware.Limits) { limits.CPUCores = cmp.Or(getCores(id), limits.CPUCores) })
	schedule, err := options.generateSchedule(initial.DevelopmentAccountCount)
	require.NoError(t, err)
	report, err := runLoad(t.Context(), n, initial, schedule, nil)
	require.NoError(t, err)
	return report
}

// Four in five members have 0.03 cores, and the load steps from nothing to several times their capacity for 12 s.
func TestCommitteeThatFallsBehindLetsNoPaymentExpire(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	options := newOptions()
	options.Shape = genesis.Shape{CommitteeCount: 1, RootSize: 7, EpochDuration: 12 * time.Second}
	options.ValidatorCount, options.Rate = 15, 2500
	options.WarmUp, options.Duration, options.DrainTimeout = 16*time.Second, 12*time.Second, 35*time.Second
	var settledCount, submittedCount int
	for range 4 { // A single seed settles between 29% and 62%, and each change of a hash draws again.
		report := runOnDesktops(t, options, func(id int) float64 { return 0.03 * float64(min(id%5, 1)) })
		require.Positive(t, report.Settled)
		t.Logf("seed %d settles %d of %d transfers", options.Seed, report.Settled, report.Submitted)
		settledCount, submittedCount = settledCount+report.Settled, submittedCount+report.Submitted
		options.Seed++
	}
	knownbug.Expect(t, "K15", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Equal(t, submittedCount, settledCount) },
		Bound: func(t testing.TB) { require.Greater(t, settledCount, submittedCount/3) },
	})
}

// The committee sustains about 1,700 transfers/s. The step to the overload and one handover are part of the time.
func TestOverloadOfFourTimesTheCapacityCausesNoCollapse(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const minRate = 1250
	options := newOptions()
	options.Shape = genesis.Shape{CommitteeCount: 1, RootSize: 4, EpochDuration: 30 * time.Second}
	options.ValidatorCount, options.Rate = 7, 7000
	options.WarmUp, options.Duration, options.DrainTimeout = 20*time.Second, 14*time.Second, time.Second
	report := runOnDesktops(t, options, func(int) float64 { return 0.08 })
	require.GreaterOrEqual(t, float64(report.Settled)/options.Duration.Seconds(), float64(minRate))
}
