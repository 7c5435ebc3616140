package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/hardware"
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

// runSlowDownlink limits the downlink of a long term's leader to about three quarters of one payer's load, for over a TermDuration.
func runSlowDownlink(t *testing.T, seed uint64) (report *Report, isReplaced bool) {
	options := newOptions()
	options.Shape = genesis.Shape{CommitteeCount: 1, RootSize: 4, EpochDuration: 30 * time.Second}
	options.ValidatorCount, options.Rate, options.Seed = 4, 5000, seed
	options.WarmUp, options.Duration, options.DrainTimeout = 63*time.Second, 13*time.Second, 0
	n, initial := startOnDesktops(t, options, func(_ int, limits *hardware.Limits) { *limits = hardware.Limits{} })
	term := n.getNewestRoot().State.Shards[0].Term
	n.machines[term.Leader].downlink.mbps = 6
	schedule, err := options.generateSchedule(initial.DevelopmentAccountCount)
	require.NoError(t, err)
	for row := range schedule {
		schedule[row].Payer, schedule[row].Amount = 7, 1
	}
	report, err = runLoad(t.Context(), n, initial, schedule, nil)
	require.NoError(t, err)
	return report, n.getNewestRoot().State.Shards[0].Term.GetIndex() != term.GetIndex()
}

func TestLeaderWithASlowDownlinkKeepsNoLongTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const seedCount = 5 // Members vote the leader out in few seeds, and each change of a hash draws again.
	var report *Report
	isReplaced := true
	for seed := uint64(1); seed <= seedCount && isReplaced; seed++ {
		report, isReplaced = runSlowDownlink(t, seed)
	}
	knownbug.Expect(t, "slow-downlink", knownbug.Checks{
		Fixed: func(t testing.TB) { require.True(t, isReplaced || report.Settled > report.Submitted*9/10) },
		Bound: func(t testing.TB) { require.Greater(t, report.Settled, report.Submitted/2) },
	})
}
