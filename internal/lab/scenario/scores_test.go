package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/lab/scorereport"
)

func TestScoresBelowTheirLimitsAreViolations(t *testing.T) {
	scores := &Scores{Validators: []ValidatorScore{{"rack", 8999, 8000, 500}, {"desktop", 9000, 7999, 900}, {"weak", 0, 0, 2}, {"", 10000, 10000, 1}}}
	scores.CapacityCorrelation = scores.computeCapacityCorrelation()
	report := &Report{Report: &bench.Report{}, Scores: scores}
	(&Limits{MinTrust: 9000, MinWorkShare: 8000, MinCapacityCorrelation: 0.8}).checkScores(report, []int{0, 1, 3})
	require.Equal(t, []string{
		"limits.min_capacity_correlation is 0.8, but it was 0.500",
		"limits.min_trust is 9000, but validator 0 has 8999",
		"limits.min_work_share is 8000, but validator 1 has 7999",
	}, report.Violations)
}

func TestLeadershipRequiresLossesOfAttackersOnly(t *testing.T) {
	for expectedCount, edit := range []func(attackers, honest *scorereport.Group){
		func(_, _ *scorereport.Group) {},
		func(attackers, _ *scorereport.Group) { attackers.MinWorkShare = 10000 },
		func(_, honest *scorereport.Group) { honest.FailedTerms, honest.MinTrust = 9, 9999 },
	} {
		attackers := &scorereport.Group{Name: scorereport.AttackerGroup, LedTerms: 1, FailedTerms: 1, MinWorkShare: 9000}
		honest := &scorereport.Group{LedTerms: 9, FailedTerms: 1, MinTrust: 10000}
		edit(attackers, honest)
		report := &Report{Report: &bench.Report{}, Leadership: &scorereport.Report{Groups: []*scorereport.Group{attackers, honest}}}
		new(Limits).checkLeadership(report)
		require.Len(t, report.Violations, expectedCount)
	}
}
