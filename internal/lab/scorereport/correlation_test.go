package scorereport

import (
	"testing"

	"github.com/stretchr/testify/require"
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
		require.InDelta(t, test.expected, ComputeRankCorrelation(test.x, test.y), 1e-4, "%v and %v", test.x, test.y)
	}
}
