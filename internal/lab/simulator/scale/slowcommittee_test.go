package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

// Four in five members have 0.03 cores, and the load steps from nothing to several times their capacity for 12 s.
func TestCommitteeThatFallsBehindLetsNoPaymentExpire(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.Shape = genesis.Shape{CommitteeCount: 1, RootSize: 7, EpochDuration: 12 * time.Second}
	options.ValidatorCount, options.Rate = 15, 2500
	options.WarmUp, options.Duration, options.DrainTimeout = 16*time.Second, 12*time.Second, 35*time.Second
	initial, err := genesis.NewDevelopmentContext(t.Context(), genesis.Options{
		Seed: options.Seed, ValidatorCount: options.ValidatorCount, Parameters: options.GetParameters(options.ValidatorCount),
		Timestamp: hosttest.StartTime, AccountCount: 2000,
	})
	require.NoError(t, err)
	schedule, err := options.generateSchedule(initial.Genesis.DevelopmentAccountCount)
	require.NoError(t, err)
	limits := make([]hardware.Limits, options.ValidatorCount)
	for id := range limits {
		require.NoError(t, limits[id].SetClass("desktop"))
		if id%5 != 0 {
			limits[id].CPUCores = 0.03
		}
	}
	n := newNetwork(options, limits)
	require.NoError(t, n.startValidators(t.Context(), initial))
	require.NoError(t, n.runFor(t.Context(), options.WarmUp))
	report, err := runLoad(t.Context(), n, initial.Genesis, schedule, nil)
	require.NoError(t, err)
	require.Positive(t, report.Settled)
	knownbug.Expect(t, "K15", func(t testing.TB) { require.Equal(t, report.Submitted, report.Settled) })
}
