package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// Every download takes several epochs, and an epoch ends before its first sample closes.
func TestShortEpochsPassNoShardToMoversThatStillDownload(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	options := newOptions()
	options.Shape, options.ValidatorCount = genesis.Shape{CommitteeCount: 4, RootSize: 7, EpochDuration: 6 * time.Second}, 16
	initial, err := genesis.NewDevelopmentContext(t.Context(), genesis.Options{
		Seed: options.Seed, ValidatorCount: options.ValidatorCount, Parameters: options.GetParameters(options.ValidatorCount),
		Timestamp: hosttest.StartTime, AccountCount: 160_000,
	})
	require.NoError(t, err)
	limits := make([]hardware.Limits, options.ValidatorCount)
	for id := range limits {
		limits[id].DownloadMbps = 0.6
	}
	n := newNetwork(options, limits)
	require.NoError(t, n.startValidators(t.Context(), initial))
	var hasWaited bool
	for n.getNewestRoot().State.Epoch < 4 {
		require.Less(t, n.elapsed, 4*10*options.EpochDuration)
		require.NoError(t, n.runFor(t.Context(), time.Second))
		root := n.getNewestRoot().State
		for shard := range protocol.ShardID(options.CommitteeCount) {
			require.False(t, root.IsStalled(shard), "shard %d in epoch %d, after %v", shard, root.Epoch, n.elapsed)
			hasWaited = hasWaited || root.LacksNextQuorum(shard)
		}
	}
	require.True(t, hasWaited)
}
