package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/bench"
)

func TestGrowthLimitIgnoresWarmUp(t *testing.T) {
	for name, test := range map[string]struct {
		means, maxima  [4]float64
		violationCount int
	}{
		"plateau":             {[4]float64{1, 10, 10, 10.5}, [4]float64{1, 20, 20, 20}, 0},
		"leak in all":         {[4]float64{9, 10, 11, 12}, [4]float64{20, 20, 20, 20}, 1},
		"leak in one process": {[4]float64{10, 10, 10, 10}, [4]float64{20, 30, 40, 50}, 1},
	} {
		report := &Report{Report: new(bench.Report), Resources: Resources{}}
		for index, mean := range test.means {
			report.Resources["goroutines"] = append(report.Resources["goroutines"], Spread{Mean: mean, Maximum: test.maxima[index]})
		}
		(&Limits{MaxGrowth: 1.1}).checkGrowth(report)
		require.Len(t, report.Violations, test.violationCount, name)
	}
}

func TestGrowthLimitFailsWithoutASampleInEachQuarter(t *testing.T) {
	report := &Report{Report: new(bench.Report), Resources: Resources{"goroutines": {{Mean: 1}, {Mean: 10}, {Mean: 100}}}}
	(&Limits{MaxGrowth: 1.1}).checkGrowth(report)
	require.Equal(t, []string{"limits.max_growth is 1.1, but goroutines has 3 samples, expected at least 4"}, report.Violations)
}
