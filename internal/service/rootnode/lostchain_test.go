package rootnode

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// startSecondChain reverts all validators but holder by lostDuration, and runs them without it. Every validator is a root
// member. The cluster then checks only the second chain.
func startSecondChain(t *testing.T, seed uint64, epochDuration, lostDuration time.Duration) (c *cluster, holder *testValidator) {
	const validatorCount = 5
	c = startClusterOf(t, seed, rootchaintest.NewNetwork(seed, validatorCount, protocol.DefaultParameters(validatorCount, 1, epochDuration)))
	c.world.RunFor(2 * time.Second)
	holder = c.validators[0]
	reverted, commonHeight := c.listOthers(holder), c.head.Height
	revert := takeSnapshots(reverted)
	c.world.RunFor(lostDuration)
	holder.process.Crash()
	revert()
	c.world.RunFor(time.Second)
	maps.DeleteFunc(c.updates, func(height protocol.RootHeight, _ *rootchain.Update) bool { return height > commonHeight })
	c.head = c.updates[commonHeight].State
	c.startValidators(reverted...)
	c.waitUntilSynced(10 * time.Second)
	c.world.RunFor(3 * time.Second)
	return c, holder
}

// restartHolder starts holder on the lost chain, whose updates the cluster ignores.
func (c *cluster) restartHolder(holder *testValidator) {
	c.startValidators(holder)
	holder.node.returnGuard.onUpdate = func(*rootchain.Update) {}
}

func TestHolderOfALostEpochStopsAndLeavesTheSecondChainRunning(t *testing.T) {
	t.Parallel()
	const lostDuration = 30 * time.Second
	for seed := range uint64(3) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			c, holder := startSecondChain(t, seed, testEpochDuration, lostDuration)
			c.restartHolder(holder)
			c.world.RunFor(2 * lostDuration)
			require.ErrorIs(t, holder.process.Err(), ErrLostChain)
			holder.fs = storagetest.NewMemoryFS()
			c.startValidators(holder)
			c.waitUntilSynced(30 * time.Second)
		})
	}
}

// In the same epoch, the holder sends its certificates before it learns of the second chain. With a later epoch, it stands
// in for a faulty one, because it receives no proof of that chain.
func TestSecondChainIgnoresTheCertificatesOfALostChain(t *testing.T) {
	t.Parallel()
	for _, epochDuration := range []time.Duration{time.Hour, testEpochDuration} {
		c, holder := startSecondChain(t, 1, epochDuration, 12*time.Second)
		c.blockPackets(func(packet hosttest.Packet) bool {
			return epochDuration == testEpochDuration && packet.To == holder.id && packet.Kind == kindProofResponse
		})
		c.restartHolder(holder)
		c.world.RunFor(time.Minute)
		height := c.head.Height
		c.world.RunFor(10 * time.Second)
		knownbug.Expect(t, "K32", func(t testing.TB) { require.Greater(t, c.head.Height, height) })
	}
}

func TestSecondChainImportsNoTransitionOrCheckpointOfALostChain(t *testing.T) {
	t.Parallel()
	c, holder := startSecondChain(t, 1, testEpochDuration, 30*time.Second)
	live, lost := c.validators[1].node, holder.node.store
	progress := live.store.getProgress()
	transitions, err := lost.transitions.readRange(progress.TransitionCount, maxResponseItems)
	require.NoError(t, err)
	require.NotEmpty(t, transitions)
	require.NoError(t, live.importer.importResponse(&SyncResponse{Transitions: transitions}))
	require.NoError(t, live.importer.importResponse(&SyncResponse{Checkpoint: lost.opening.encodeCheckpoint()}))
	require.Equal(t, progress, live.store.getProgress())
}
