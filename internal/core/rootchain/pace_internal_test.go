package rootchain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestExtraBlockIntervalFollowsOnlyASustainedSlowdown(t *testing.T) {
	s := &State{Rules: protocol.Rules{Parameters: protocol.DefaultParameters(100, 4, time.Minute)}}
	round := s.Parameters.RootInterval
	advance := func(blockCount int, interval time.Duration) time.Duration {
		for range blockCount {
			s = newTransition(s, 0, s.Timestamp.Add(interval)).state
		}
		return s.GetExtraBlockInterval().Round(10 * time.Millisecond)
	}
	require.Zero(t, advance(60, round))
	require.Zero(t, advance(1, time.Minute))
	require.Equal(t, round, advance(60, 2*round))
	require.Equal(t, (s.Parameters.IdleBlockInterval - s.Parameters.BlockInterval).Round(10*time.Millisecond), advance(60, 4*round))
	require.Zero(t, advance(14, round))
}
