package scale

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/protocol"
)

// takeoverCounter is an Options.Log that counts the terms that a timeout has ended.
type takeoverCounter struct{ atomic.Int64 }

func (c *takeoverCounter) Write(lines []byte) (int, error) {
	c.Add(int64(bytes.Count(lines, []byte(`msg="taking over"`))))
	return len(lines), nil
}

// runWideBurst returns the report and the takeovers of a run in which payerCount payers send rate transfers a second. Each needs
// 256 proofs of absence, and 20 a second are many times what the links carry.
func runWideBurst(t *testing.T, payerCount, rate int) (*Report, int64) {
	options := newOptions()
	options.Shape = genesis.Shape{CommitteeCount: 2, RootSize: 7, Fee: 1, AccountPrice: new(protocol.Amount(2))}
	options.ValidatorCount, options.Rate = 20, 50
	options.BurstRate, options.BurstPayerCount, options.BurstPayeeCount = rate, payerCount, protocol.MaxPayees
	options.WarmUp, options.Duration, options.DrainTimeout = 5*time.Second, 18*time.Second, 4*time.Second
	var takeovers takeoverCounter
	options.Log = &takeovers
	report := runOnDesktops(t, options, func(int) float64 { return 0 })
	return report, takeovers.Load()
}

func TestWideTransfersOfOnePayerEndNoTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	report, takeoverCount := runWideBurst(t, 1, 20)
	require.Equal(t, report.Submitted, report.Settled)
	require.Less(t, report.SettleMaxMillis, 4000.0)
	require.GreaterOrEqual(t, report.Burst.Settled, 20)
	require.Zero(t, takeoverCount)
}

func TestWideTransfersOfManyPayersDelayNoOtherPayer(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	report, takeoverCount := runWideBurst(t, 100, 40)
	require.Equal(t, report.Submitted, report.Settled)
	require.Less(t, report.SettleMaxMillis, 4000.0)
	require.GreaterOrEqual(t, report.Burst.Settled, 20)
	require.Zero(t, takeoverCount)
}

// runNarrowFlood returns the report and the takeovers of a run on `home` machines, in which one payer sends 1,500 transfers a
// second. Each needs one proof of absence, and the committee settles about a third of them.
func runNarrowFlood(t *testing.T, seed uint64) (*Report, int64) {
	options := newOptions()
	options.Shape = genesis.Shape{CommitteeCount: 2, RootSize: 7, Fee: 1, AccountPrice: new(protocol.Amount(2))}
	options.ValidatorCount, options.Rate, options.CPUFactor, options.Seed = 24, 50, 2.4, seed
	options.BurstRate, options.BurstPayeeCount = 1500, 1
	options.WarmUp, options.Duration = 5*time.Second, 18*time.Second
	var takeovers takeoverCounter
	options.Log = &takeovers
	n, initial := startOnDesktops(t, options, func(_ int, limits *hardware.Limits) { require.NoError(t, limits.SetClass("home")) })
	schedule, err := options.generateSchedule(initial.DevelopmentAccountCount)
	require.NoError(t, err)
	report, err := runLoad(t.Context(), n, initial, schedule, nil)
	require.NoError(t, err)
	return report, takeovers.Load()
}

func TestNarrowFloodToNewAccountsDelaysNoOtherPayer(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const maxLatencyMillis, seedCount = 4000.0, 5
	var report *Report
	var takeoverCount int64
	for seed := range uint64(seedCount) { // About one seed in nine meets both limits, and each change of a hash draws again.
		if report, takeoverCount = runNarrowFlood(t, seed+1); report.SettleMaxMillis >= maxLatencyMillis || takeoverCount > 0 {
			break
		}
	}
	require.Positive(t, report.Burst.Settled)
	knownbug.Expect(t, "narrow-flood", knownbug.Checks{
		Fixed: func(t testing.TB) {
			require.Less(t, report.SettleMaxMillis, maxLatencyMillis)
			require.Zero(t, takeoverCount)
		},
		Bound: func(t testing.TB) {
			require.Equal(t, report.Submitted, report.Settled)
			require.Less(t, report.SettleMaxMillis, 3*maxLatencyMillis)
		},
	})
}
