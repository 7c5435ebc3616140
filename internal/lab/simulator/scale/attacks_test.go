package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/lab/longtest"
)

// Real processes stalled for 10-40 s under each of these attacks (K19).
func TestReportedAttacksStallNoPayment(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, attack := range map[string]Options{
		"cheating-fifth": {AttackerShare: 0.2, Behaviors: []string{
			adversary.AnyLeaderFault, "fake-capacity", "false-load", "false-delays", "false-timeouts", "omit-votes", "withhold-votes", "censor-headers",
			"push-false-credits", "stage-false-credits", "slow-root-leader", "isolate-root-leaders", "false-omissions",
		}},
		"mutate-messages": {AttackerShare: 0.2, Behaviors: []string{"mutate-messages"}},
		"flooding-payer":  {BurstRate: 20_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newOptions()
			options.Shape = genesis.Shape{CommitteeCount: 2, RootSize: 30, EpochDuration: 12 * time.Second}
			options.AttackerShare, options.Behaviors, options.BurstRate = attack.AttackerShare, attack.Behaviors, attack.BurstRate
			options.ValidatorCount, options.Rate = 30, 500
			options.WarmUp, options.Duration, options.DrainTimeout = 16*time.Second, 30*time.Second, 35*time.Second
			report, err := Run(t.Context(), options)
			require.NoError(t, err)
			require.Positive(t, report.ReshuffleCount)
			require.Equal(t, report.Submitted, report.Settled)
			require.Less(t, report.SettleMaxMillis, 10_000.0)
		})
	}
}
