package statesync

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// newLoadedRecord returns the record of a shard that has committed thousands of transfers per second.
func newLoadedRecord() rootchain.ShardRecord {
	chain := rootchaintest.NewChain(rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 1, time.Minute)))
	for chain.State.GetShardRate(0) == 0 {
		header := chain.NewHeader(chain.State.GetHead(0))
		header.TransferCount = 2000
		chain.CommitHeaders(header)
	}
	return *chain.State.Shards[0]
}

// startLoadedShard returns a loaded shard with one checkpoint after the genesis. Its last member has not opened it.
func startLoadedShard(t *testing.T) (n *testNetwork, sources []*testValidator, returner *testValidator) {
	n = newTestNetwork(t, 1, 5, 4, largeAccountCount)
	n.enableLoadPolicy(time.Minute)
	n.publishRoot(func(root *rootchain.State, record *rootchain.ShardRecord) {
		loaded := newLoadedRecord()
		loaded.Head, loaded.HeadHash, loaded.Term, loaded.Checkpoints = record.Head, record.HeadHash, record.Term, record.Checkpoints
		*record, root.Parameters.LeaderTimeout = loaded, time.Hour
	})
	n.startEpoch(n.validators...)
	n.runRootBlocks(recentRootBlocks + 2)
	return n, n.validators[:4], n.validators[4]
}

func (n *testNetwork) removeLoad() {
	n.publishRoot(func(_ *rootchain.State, record *rootchain.ShardRecord) {
		*record = rootchain.ShardRecord{Head: record.Head, HeadHash: record.HeadHash, Term: record.Term, Checkpoints: record.Checkpoints}
	})
}

// runRootBlocks is runRounds with root heights and times that advance.
func (n *testNetwork) runRootBlocks(count int) {
	for range count {
		n.stageBlock()
		n.root = new(*n.root)
		n.root.Height, n.root.Timestamp = n.root.Height+1, n.root.Timestamp.Add(roundDuration)
		n.finalizeBlocks()
		n.world.RunFor(roundDuration)
	}
}

func TestMemberDownloadsARecentStateAndRestartsFromIt(t *testing.T) {
	n, _, returner := startLoadedShard(t)
	returner.openChain()
	n.requireSynced(time.Second, returner)
	require.Equal(t, []protocol.Height{recentRootBlocks}, returner.snapshotLoads)
	n.world.SetLinkHook(blockAllLinks)
	returner.restartChain()
	n.requireSynced(time.Second, returner)
}

func TestRefusedRecentStateIsReplacedByTheCheckpoint(t *testing.T) {
	n, sources, returner := startLoadedShard(t)
	sourceBehavior{alterChunk: func(_ *testNetwork, response *ChunkResponse) {
		if response.Request.Height != getNewestCheckpoint(n.getRecord()).Height {
			response.Data = nil
		}
	}}.applyTo(sources...)
	returner.openChain()
	n.runRootBlocks(int(2 * downloadWindow / roundDuration))
	n.requireSynced(0, returner)
	require.Equal(t, []protocol.Height{1}, returner.snapshotLoads)
}

func TestLeaseKeepsARecentStateForASlowDownload(t *testing.T) {
	n, sources, returner := startLoadedShard(t)
	sourceBehavior{delay: 3 * downloadWindow / 4}.applyTo(sources...)
	returner.openChain()
	for returner.final == nil && n.root.Height < maxRecentStates*recentRootBlocks {
		n.runRootBlocks(1)
	}
	require.Greater(t, n.root.Height, protocol.RootHeight((keptRecentStates+1)*recentRootBlocks))
	require.Equal(t, []protocol.Height{recentRootBlocks}, returner.snapshotLoads)
}

func TestPeersPinABoundedNumberOfRecentStates(t *testing.T) {
	n, sources, _ := startLoadedShard(t)
	recent := &sources[0].chain.store.recent
	for range (maxRecentStates + 2) * recentRootBlocks {
		for _, state := range recent.states {
			state.readChunk(sources[0].chain.loop.Elapsed(), 0, nil)
		}
		n.runRootBlocks(1)
	}
	require.Len(t, recent.states, maxRecentStates)
	n.runRootBlocks(int(recentLeaseDuration/roundDuration) + 1)
	require.Len(t, recent.states, keptRecentStates)
	sources[0].chain.Close()
	require.Empty(t, recent.states)
}

func TestMemberDownloadsARecentStateOnlyInsteadOfALongReplay(t *testing.T) {
	for _, test := range []struct{ missedCount, expectedLoads int }{{recentRootBlocks - 2, 1}, {2*recentRootBlocks - 2, 2}} {
		n, sources, _ := startLoadedShard(t)
		member := sources[1]
		member.cutPower()
		n.runRootBlocks(test.missedCount)
		member.startService(n.root)
		member.openChain()
		n.requireSynced(time.Second, member)
		require.Len(t, member.snapshotLoads, test.expectedLoads)
	}
}

func TestS16OnlyHolderOfARecentStateHandsItsShardOver(t *testing.T) {
	n, sources, returner := startLoadedShard(t)
	returner.openChain()
	n.requireSynced(time.Second, returner)
	for _, source := range sources {
		source.cutPower()
	}
	successor := sources[0]
	successor.fs = storagetest.NewMemoryFS()
	successor.startService(n.root)
	n.startEpoch(successor)
	returner.chain.Close()
	successor.openChain()
	for range 60 {
		n.publishRoot(func(root *rootchain.State, record *rootchain.ShardRecord) {
			root.Parameters.LeaderTimeout, record.ProgressTime = 0, 0
		})
		n.world.RunFor(time.Second)
	}
	n.requireSynced(0, successor)
}

func TestNextShardWaitsForTheDownloadOfTheCurrentOne(t *testing.T) {
	n, sources, returner := startLoadedShard(t)
	sourceBehavior{delay: roundDuration}.applyTo(sources...)
	returner.openChain()
	next := returner.service.Open(1, func(*ledger.Execution) {})
	require.True(t, n.world.RunUntil(func() bool { return returner.final != nil || next.hasTriedGenesis && returner.chain.download != nil }, time.Minute))
	require.NotNil(t, returner.final)
	require.True(t, n.world.RunUntil(func() bool { return next.hasTriedGenesis }, time.Second))
}

func TestIdleShardWhoseOnlyHolderHasNoCheckpointIsDownloaded(t *testing.T) {
	n, sources, returner := startLoadedShard(t)
	returner.openChain()
	n.requireSynced(time.Second, returner)
	n.removeLoad()
	for _, source := range sources {
		source.cutPower()
		source.fs = storagetest.NewMemoryFS()
		source.startService(n.root)
	}
	sources[0].openChain()
	n.runRootBlocks(int(20 * downloadWindow / roundDuration))
	n.requireSynced(0, sources[0])
}

func TestIdleShardWhoseOnlyHolderLacksTheNextBlocksIsReached(t *testing.T) {
	n, sources, returner := startLoadedShard(t)
	member := sources[slices.IndexFunc(sources, func(v *testValidator) bool { return v.chain.store.hasAnySnapshot(n.getRecord().Checkpoints[1:]) })]
	require.True(t, n.world.RunUntil(func() bool { return !member.chain.store.isWriting() }, time.Minute))
	member.cutPower()
	n.runRootBlocks(recentRootBlocks)
	returner.openChain()
	n.requireSynced(downloadWindow, returner) // It may ask member first.
	require.Equal(t, []protocol.Height{2 * recentRootBlocks}, returner.snapshotLoads)
	n.removeLoad()
	for _, source := range slices.DeleteFunc(slices.Clone(sources), func(v *testValidator) bool { return v == member }) {
		source.cutPower()
		source.fs = storagetest.NewMemoryFS()
		source.startService(n.root)
	}
	member.startService(n.root)
	member.openChain()
	n.runRootBlocks(int(3 * lagWindow / roundDuration))
	n.requireSynced(0, member)
}
