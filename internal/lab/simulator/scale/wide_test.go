package scale

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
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
