package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuccessiveClustersGetDisjointPorts(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	const portCount, rangeSize = 30, 300
	usedOffsets := map[int]bool{}
	for range rangeSize / portCount {
		first := advancePortCursor(t.Context(), portCount, rangeSize)
		for index := range portCount {
			usedOffsets[(first+index)%rangeSize] = true
		}
	}
	require.Len(t, usedOffsets, rangeSize)
}
