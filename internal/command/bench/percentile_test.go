package bench

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentileEqualsThatOfSortedSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, distinctCount := range []int{1, 3, 100_000} {
		samples := make(latencySamples, 1000)
		for index := range samples {
			samples[index] = time.Duration(random.IntN(distinctCount)) * time.Millisecond
		}
		sorted := slices.Sorted(slices.Values(samples))
		for percent := 1; percent <= 100; percent++ {
			require.EqualValues(t, sorted[10*percent-1].Milliseconds(), samples.computePercentileMillis(percent))
		}
	}
}
