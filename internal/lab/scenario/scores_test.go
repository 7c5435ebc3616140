package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/bench"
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
