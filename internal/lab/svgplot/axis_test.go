package svgplot

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLinearAxisEndsAtARoundValue(t *testing.T) {
	for maximum, expected := range map[float64]string{0: "1", 1.3: "1.4", 170: "200", 4000: "4000", 61_000: "70000"} {
		ticks, limit := BuildLinearAxis(maximum)
		require.Equal(t, Tick{1, expected}, ticks[len(ticks)-1])
		require.GreaterOrEqual(t, limit, maximum)
	}
}
