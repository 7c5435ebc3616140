package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Rounds take 250 ms, so two sources send 9,000 credits per second, and the destination is silent for 3 s.
func TestL6HotPayeeGetsNoCreditWindowAfterALeaderFailure(t *testing.T) {
	const sentCount, failureRound, recoveryRound = 1125, 8, 20
	d := newDriver(t, newNetwork(12, 3))
	for round := range 60 {
		if round >= failureRound && round < recoveryRound {
			d.commitCredits(sentCount, 0, 0)
		} else {
			d.commitCredits(sentCount, 3*sentCount)
		}
		require.True(t, d.State.IsAcceptingCredits(0), "round %d", round)
		require.False(t, d.State.IsSlow(0), "round %d", round)
	}
}
