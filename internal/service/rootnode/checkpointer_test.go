package rootnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage"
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

// A rollback needs a root state whose head of the lost shard has a copy, so one from before the loss.
func TestStatesFromBeforeAStallAreKeptUntilTheShardResumes(t *testing.T) {
	t.Parallel()
	parameters := protocol.DefaultParameters(4, 1, testEpochDuration)
	network := rootchaintest.NewNetwork(1, 4, parameters)
	network.BLS = crypto.NewBLS() // ReadChain verifies with it.
	c := startClusterOf(t, 1, network)
	c.runEpochs(2)
	expected, v := c.head, c.validators[0]
	findStoredState := func() *rootchain.State {
		stored, err := ReadChain(c.updates[0].State, []storage.FS{v.fs})
		require.NoError(t, err)
		getHash := func(height protocol.RootHeight) (protocol.Hash, error) {
			if update := c.updates[height]; update != nil {
				return update.State.BlockHash, nil
			}
			return protocol.Hash{}, nil
		}
		state, err := stored.FindState(getHash, func(state *rootchain.State) bool { return state.BlockHash == expected.BlockHash })
		require.NoError(t, err)
		return state
	}
	c.world.RunFor(time.Second)
	c.stalledShards = []protocol.ShardID{0}
	c.runEpochs(2)
	c.crashValidators(v)
	c.startValidators(v)
	c.runEpochs(rootchain.MinVerifiableEpochs)
	require.NotNil(t, findStoredState())

	c.stalledShards = nil
	c.runEpochs(3)
	require.NotContains(t, v.fs.ListFiles(), stallFile)
}
