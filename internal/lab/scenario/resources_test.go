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

func TestArchiveMustGrowSteadilyUpToItsLimit(t *testing.T) {
	for _, test := range []struct {
		name           string
		getSizeMiB     func(index float64) float64
		violationCount int
	}{
		{"linear", func(index float64) float64 { return index }, 0},
		{"full", func(index float64) float64 { return min(3*index, 128) }, 0},
		{"accelerating", func(index float64) float64 { return index * index / 100 }, 1},
		{"never pruned", func(index float64) float64 { return 2 * index }, 1},
	} {
		var samples []Spread
		for index := range 100 {
			samples = append(samples, computeSpread([]float64{test.getSizeMiB(float64(index))}))
		}
		report := &Report{Report: new(bench.Report), Resources: Resources{"archive_mib": samples}}
		if (&Limits{MaxGrowth: 1.1}).checkGrowth(report); len(report.Violations) != test.violationCount {
			t.Errorf("%s: violations are %q, expected %d", test.name, report.Violations, test.violationCount)
		}
	}
}
