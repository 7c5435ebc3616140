package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowShrinksDuringAStallAndGrowsWithProofs(t *testing.T) {
	for stallSeconds, expected := range map[int]int{0: maxWindow, 1: 4001, 2: 4001, 3: 2001, 60: minWindow + 1} {
		window, start := congestionWindow{inFlightCount: 8000}, time.Now()
		for second := range stallSeconds {
			window.recordStall(start.Add(time.Duration(second)*time.Second), 2*time.Second)
			require.Zero(t, window.countFree())
		}
		window.inFlightCount = 0
		window.recordProof()
		require.Equal(t, expected, window.countFree(), "stall of %d s", stallSeconds)
	}
}
