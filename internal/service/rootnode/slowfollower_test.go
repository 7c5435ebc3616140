package rootnode

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// startSlowFollower returns a follower in a long epoch that has missed missedCount blocks. Its downlink then carries
// percentage percent of the bytes that the chain grows by.
func startSlowFollower(t *testing.T, missedCount protocol.RootHeight, percentage int) (c *cluster, v *testValidator) {
	t.Parallel()
	parameters := protocol.DefaultParameters(testValidatorCount, 2, time.Hour)
	parameters.RootSize, parameters.FragmentSize, parameters.ShortEpochDuration = testRootSize, testFragmentSize, time.Hour
	c = startClusterOf(t, 1, rootchaintest.NewNetwork(1, testValidatorCount, parameters))
	v = c.findValidator(false)
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.To == v.id })
	firstHeight, startTime := c.head.Height+1, c.world.Elapsed()
	c.waitUntil("the missed blocks", time.Hour, func() bool { return c.head.Height >= firstHeight+missedCount })
	source := c.findValidator(true).node.store
	bytesPerSecond := time.Duration(source.replaySize) * time.Second / (c.world.Elapsed() - startTime) * time.Duration(percentage) / 100
	var busyUntil time.Duration
	c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.To != v.id || packet.Kind != kindSyncResponse && packet.Kind != kindBlockShare && packet.Kind != kindBlockProof {
			return hosttest.DefaultLink()
		}
		now := c.world.Elapsed()
		busyUntil = max(busyUntil, now) + time.Duration(len(packet.Payload))*time.Second/bytesPerSecond
		return hosttest.Link{Delay: busyUntil - now}
	})
	return c, v
}

// Pushes take 3.5 times the size of these small blocks, so the slower link can carry only batches.
func TestFollowerOnASlowLinkReachesTheHeadAndStaysNearIt(t *testing.T) {
	for percentage, maxLag := range map[int]protocol.RootHeight{250: 2 * maxResponseItems, 500: 2 * maxPartialBlocks} {
		t.Run(strconv.Itoa(percentage), func(t *testing.T) {
			c, v := startSlowFollower(t, 50, percentage)
			c.world.RunFor(90 * time.Second)
			for range 6 {
				c.world.RunFor(5 * time.Second)
				require.LessOrEqual(t, c.head.Height-v.last.State.Height, maxLag)
			}
		})
	}
}

func TestSlowFollowerSkipsToACheckpoint(t *testing.T) {
	c, v := startSlowFollower(t, rootchain.SnapshotInterval, 400)
	v.lags = nil
	c.waitUntil("the snapshot's height", 10*time.Second, func() bool { return v.last.State.Height >= rootchain.SnapshotInterval })
	require.Less(t, len(v.lags), 2*maxResponseItems)
}

func TestS4CatchUpVerifiesOneCertificateForEachGroupOfBlocks(t *testing.T) {
	chain, response := buildChain(0), new(SyncResponse)
	for chain.State.Height < maxResponseItems {
		chain.Commit(&protocol.RootBody{})
	}
	for height := range protocol.RootHeight(maxResponseItems) {
		response.Blocks = append(response.Blocks, getFinalState(chain.Updates[height+1]).block)
	}
	store, counter := openTestStore(t, storagetest.NewMemoryFS(), chain), &cryptotest.CountingBLS{BLS: chain.BLS}
	i := &importer{bls: counter, store: store, checkSigners: func(*protocol.Committee, *protocol.RootProof) {}, commitBlock: func(next finalState) bool {
		require.NoError(t, next.block.Proof.Verify(chain.BLS, next.state.Network, next.state.Assignment.Root))
		return store.appendBlock(next, false) == nil
	}}
	forged := codec.Clone(response)
	forged.Blocks[0].Proof.Header.Timestamp++
	require.ErrorIs(t, i.importResponse(forged), protocol.ErrInvalidProof)
	require.Zero(t, store.head.state.Height)

	forged = codec.Clone(response)
	forged.Blocks[1].Proof.Certificate.Signature[0]++
	require.NoError(t, i.importResponse(forged))
	require.EqualValues(t, maxResponseItems, store.head.state.Height)
	require.Equal(t, maxResponseItems/maxGroupBlocks, counter.VerifyCount)
}
