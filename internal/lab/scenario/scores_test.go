package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/bench"
)

func TestComputeRankCorrelation(t *testing.T) {
	for _, test := range []struct {
		x, y     []float64
		expected float64
	}{
		{[]float64{1, 2, 3}, []float64{1, 10, 1000}, 1},
		{[]float64{1, 2, 3}, []float64{9, 5, 0}, -1},
		{[]float64{1, 2, 3, 4}, []float64{1, 3, 2, 4}, 0.8},
		{[]float64{1, 1, 2, 2}, []float64{1, 2, 3, 4}, 0.8944},
		{[]float64{1, 2, 3}, []float64{7, 7, 7}, 0},
		{nil, nil, 0},
	} {
		require.InDelta(t, test.expected, computeRankCorrelation(test.x, test.y), 1e-4, "%v and %v", test.x, test.y)
	}
}

func TestScoresBelowTheirLimitsAreViolations(t *testing.T) {
	scores := &Scores{Validators: []ValidatorScore{{"rack", 8999, 500}, {"desktop", 9000, 900}, {"weak", 0, 2}, {"", 10000, 1}}}
	scores.CapacityCorrelation = scores.computeCapacityCorrelation()
	report := &Report{Report: &bench.Report{}, Scores: scores}
	(&Limits{MinTrust: 9000, MinCapacityCorrelation: 0.8}).checkScores(report, []int{0, 1, 3})
	require.Equal(t, []string{
		"limits.min_capacity_correlation is 0.8, but it was 0.500",
		"limits.min_trust is 9000, but validator 0 has 8999",
	}, report.Violations)
}
