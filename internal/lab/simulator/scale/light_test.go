package scale

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/hardware"
)

// Of 15 members, 3 are light under the load. Once 5 others are cut off, the quorum needs one of them.
func TestLightMembersReturnBeforeTheirShardIsStalled(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const lightCount, silentCount, cutOffset = 3, 5, 8 * time.Second
	options := newOptions()
	options.Shape = genesis.Shape{CommitteeCount: 1, RootSize: 4, EpochDuration: 20 * time.Second}
	options.ValidatorCount, options.Rate, options.CPUFactor = 15, 1500, 2.4
	options.WarmUp, options.Duration, options.DrainTimeout = 41*time.Second, 18*time.Second, 0
	n, initial := startOnDesktops(t, options, func(id int, limits *hardware.Limits) {
		if id < lightCount {
			require.NoError(t, limits.SetClass("weak"))
		}
	})
	var isCut, hasStalled bool
	var pauseTime time.Duration
	n.options.OnProgress = func(elapsed time.Duration) {
		root := n.getNewestRoot().State
		hasStalled, pauseTime = hasStalled || root.IsStalled(0), max(pauseTime, root.Timestamp.Sub(root.Shards[0].ProgressTime))
		if isCut || elapsed < options.WarmUp+cutOffset {
			return
		}
		isCut = true
		for _, m := range n.machines[:lightCount] { // Only their wait is under test, so they catch up at once.
			require.True(t, root.IsTooWeak(m.id, 0))
			m.processor.cores, m.uplink.mbps, m.downlink.mbps = 2, 1000, 1000
		}
		others := slices.DeleteFunc(slices.Clone(n.machines[lightCount:]), func(m *machine) bool {
			return root.Assignment.Root.HasMember(m.id) || m.id == root.Shards[0].Term.Leader
		})
		for _, m := range others[:silentCount] {
			m.isSilent = true
		}
	}
	schedule, err := options.generateSchedule(initial.DevelopmentAccountCount)
	require.NoError(t, err)
	_, err = runLoad(t.Context(), n, initial, schedule, nil)
	require.NoError(t, err)
	require.Greater(t, pauseTime, initial.Parameters.LeaderTimeout, "the quorum did not need a light member")
	require.False(t, hasStalled, "the shard paused for %v", pauseTime)
}
