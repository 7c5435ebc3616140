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

func TestL2OneLeaderDoesNotSetTheDefaultCapacity(t *testing.T) {
	tally := NewTally(3)
	for id, rate := range []Capacity{1, 1, 8192} { // Only validator 2 votes.
		tally.records[id].Counts = Counts{Samples: 8, Votes: uint32(id / 2)}
		tally.records[id].addMeasurement(Measurement{Leader: 3, Rate: rate})
	}
	listCapacities := func() (capacities []Capacity) {
		for _, score := range (Window{epochs: []*Tally{tally}}).ComputeScores(newFullTrust(4)) {
			capacities = append(capacities, score.Capacity)
		}
		return capacities
	}
	require.Equal(t, []Capacity{0, 0, 0, 0}, listCapacities())
	tally.records[2].addMeasurement(Measurement{Leader: 4, Rate: 8192})
	require.Equal(t, []Capacity{1, 1, 8192, 8192}, listCapacities())
}
