package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
)

// The load starts when "cluster up" returns: two LeaderTimeouts after the first epoch.
func TestL2NewNetworkMeetsTheLatencyGoalAfterItsFirstEpoch(t *testing.T) {
	longtest.SkipIfShort(t)
	options := newOptions()
	options.ValidatorCount, options.RootSize, options.Rate, options.Duration = 45, 45, 3000, 6*time.Second
	options.WarmUp = options.EpochDuration + 4*time.Second
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, report.Submitted, report.Settled)
	for _, committee := range report.ByPayerCommittee {
		require.Less(t, committee.SettleP99Millis, 3000.0)
	}
	weak := report.Scores.Groups[len(report.Scores.Groups)-1]
	require.Equal(t, "weak", weak.Name)
	require.Zero(t, weak.CandidateCount)
}
