package reputation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestL2OneLeaderMeasuresOnlyAValidatorThatMissesEverySample(t *testing.T) {
	for counts, isExpected := range map[Counts]bool{{}: false, {Samples: 8, Votes: 1}: false, {Samples: 8}: true} {
		evidence := Evidence{Counts: counts, Measurements: []Measurement{{Leader: 1, Rate: 1}}}
		_, isMeasured := evidence.ComputeCapacity()
		require.Equal(t, isExpected, isMeasured, "%+v", counts)
	}
}
