package reputation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

func TestSlowLeadersDoNotHideFastMembers(t *testing.T) {
	getDelay := func(id protocol.ValidatorID) uint16 {
		if id%10 < 4 {
			return EncodeDelay(60 * time.Millisecond)
		}
		return EncodeDelay(2 * time.Millisecond)
	}
	tally := NewTally(20)
	// Four of the seven leaders of validators 0 to 9 are slow. They span two epochs.
	var window Window
	for _, leaders := range [][]protocol.ValidatorID{{0, 1, 5, 15, 16}, {2, 3, 6, 7, 17, 18}} {
		var shard ShardTally
		for _, leader := range leaders {
			var members []protocol.ValidatorID
			var delays []uint16
			for seat := range protocol.ValidatorID(10) {
				members, delays = append(members, leader/10*10+seat), append(delays, max(getDelay(leader), getDelay(seat)))
			}
			shard.AddDelays(leader, members, delays)
		}
		tally.AddShard(shard)
		window, tally = window.Advance(tally, 8), NewTally(20)
	}
	for id, score := range window.ComputeScores(newFullTrust(20)) {
		require.Equal(t, ComputeRate(getDelay(protocol.ValidatorID(id))), score.Capacity, "validator %d", id)
	}
	require.Equal(t, window.ComputeScores(newFullTrust(20)), codec.Clone(&window).ComputeScores(newFullTrust(20)))
}
