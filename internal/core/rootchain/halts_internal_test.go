package rootchain

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestShortHaltsNeitherDisplaceALongOneNorDelayTheHistory(t *testing.T) {
	s := new(State)
	for _, interval := range slices.Concat([]time.Duration{3 * protocol.MaxAgeStep}, slices.Repeat([]time.Duration{time.Minute}, 2*maxHalts)) {
		s.Timestamp = s.Timestamp.Add(interval)
		recordHalts(s, interval)
		require.Equal(t, 2*protocol.MaxAgeStep, s.Timestamp.Sub(s.GetHistoryTime()))
		require.True(t, isWithinHalt(s, s.Timestamp-1))
	}
	require.Len(t, s.halts, maxHalts)
}
