package rootnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

func TestLongEpochBoundsTheLogTheReplayAndTheDownload(t *testing.T) {
	t.Parallel()
	const snapshotHeight = 2 * rootchain.SnapshotInterval
	c := startCluster(t, 1)
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.Kind == host.KindBaseBeacon }) // The epoch stays open.
	for _, height := range []protocol.RootHeight{rootchain.SnapshotInterval, snapshotHeight} {
		c.waitUntil("a snapshot", 2*time.Minute, func() bool { return c.head.Height > height })
		for _, v := range c.validators {
			v.node.store.replaySize = maxReplaySize
		}
		c.world.RunFor(testEpochDuration)
	}
	restarted, wiped := c.findValidator(false), c.findValidator(true)
	require.EqualValues(t, rootchain.SnapshotInterval+1, restarted.node.store.getFirstHeight())

	c.crashValidators(restarted, wiped)
	wiped.fs, wiped.lags = storagetest.NewMemoryFS(), nil
	c.startValidators(restarted, wiped)
	require.EqualValues(t, snapshotHeight, restarted.node.store.recoveredHeight)
	c.waitUntilSynced(5 * time.Second)
	require.Less(t, len(wiped.lags), rootchain.SnapshotInterval/2)
	require.Zero(t, c.head.Epoch)
	require.Empty(t, c.world.GetHandlerErrors())
}
