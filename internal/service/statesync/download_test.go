package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
)

// enableLoadPolicy makes the shard count as under load while its head has a transfer.
func (n *testNetwork) enableLoadPolicy(epochDuration time.Duration) {
	n.publishRoot(func(root *rootchain.State, _ *rootchain.ShardRecord) {
		root.Parameters.EpochDuration, root.Parameters.CohortCount, root.Parameters.LeaderTimeout = epochDuration, 4, time.Second
		root.Parameters.ShortEpochDuration = epochDuration
	})
}

func (n *testNetwork) markStalled() {
	n.publishRoot(func(root *rootchain.State, _ *rootchain.ShardRecord) { root.Parameters.LeaderTimeout = 0 })
}

func TestDownloadResumesAfterRestart(t *testing.T) {
	longtest.SkipIfShort(t)
	const storedCount = 12
	for _, test := range []struct {
		name                 string
		alterDisk            func(*testNetwork, *testValidator)
		minReused, maxReused int
	}{
		{"intact", func(*testNetwork, *testValidator) {}, storedCount, storedCount + 1},
		{"damaged chunk", func(_ *testNetwork, v *testValidator) { v.fs.FlipBit(v.listFiles(partialFileName)[0], 8*300_000) }, 1, storedCount - 1},
		{"damaged header", func(_ *testNetwork, v *testValidator) { v.fs.FlipBit(v.listFiles(partialFileName)[0], 1) }, 0, 0},
		{"newer checkpoint", func(n *testNetwork, _ *testValidator) { n.runEpochs(1, 1, n.validators[0]) }, storedCount, storedCount + 1},
		{"forgotten checkpoint", func(n *testNetwork, _ *testValidator) { n.runEpochs(3, 1, n.validators[0]) }, 0, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			n, _, joiner := startPartialDownload(t, 1)
			require.True(t, n.world.RunUntil(func() bool {
				return joiner.chain.download.firstMissing >= storedCount && !joiner.chain.store.isWriting()
			}, time.Second))
			n.announceNextCommittee(n.validators...)
			joiner.node.Crash()
			n.world.RunFor(time.Second)
			test.alterDisk(n, joiner)
			joiner.startService(n.root)
			joiner.openChain()
			require.True(t, n.world.RunUntil(func() bool { return joiner.chain.download != nil && joiner.chain.download.isStarted() }, time.Second))
			reusedCount, _ := joiner.chain.download.importer.CountChunks()
			require.GreaterOrEqual(t, reusedCount, test.minReused)
			require.LessOrEqual(t, reusedCount, test.maxReused)
			n.requireSynced(time.Second, joiner)

			n.world.SetLinkHook(blockAllLinks)
			joiner.restartChain()
			n.requireSynced(time.Second, joiner)
			require.Empty(t, joiner.listFiles(partialFileName))
		})
	}
}

// After a power loss, the validator sees earlier root states, in which it has no seat or an older checkpoint is the newest.
func TestDownloadSurvivesARestartOnAnOlderRootState(t *testing.T) {
	n, _, joiner := startPartialDownload(t, 1)
	require.True(t, n.world.RunUntil(func() bool { return joiner.chain.download.firstMissing > 5 && !joiner.chain.store.isWriting() }, time.Second))
	joiner.node.Crash()
	joiner.startService(n.rootsByHead[1])
	n.world.RunFor(time.Second)
	joiner.openChain()
	n.world.RunFor(time.Second)
	joiner.service.ObserveRoot(n.root)
	require.True(t, n.world.RunUntil(func() bool { return joiner.chain.download != nil && joiner.chain.download.isStarted() }, time.Second))
	require.True(t, joiner.chain.download.importer.Has(5))
	n.requireSynced(time.Second, joiner)
}

func TestUnboundedGrowthFromAbandonedDownload(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		n, _, joiner := startPartialDownload(t, 1)
		require.NotEmpty(t, joiner.fs.ListFiles())
		if restarts {
			joiner.startService(n.root)
		} else {
			joiner.chain.Close()
		}
		n.runRounds(2)
		require.Empty(t, joiner.fs.ListFiles())
	}
}

func TestSlowDownloadIsSuspendedUntilTheShardStalls(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 100_000)
	source, joiner := n.validators[0], n.validators[1]
	n.runEpochs(1, 1, n.validators...)
	n.enableLoadPolicy(5 * time.Second)
	sourceBehavior{delay: 700 * time.Millisecond}.applyTo(source)
	joiner.openChain()
	require.True(t, n.world.RunUntil(func() bool { return joiner.isLight }, 4*downloadWindow))
	requestCount := joiner.countSent()
	n.runRounds(8)
	require.Equal(t, requestCount, joiner.countSent())
	require.Empty(t, joiner.fs.ListFiles())

	sourceBehavior{}.applyTo(source)
	n.markStalled()
	n.requireSynced(time.Second, joiner)
}

func TestWeakMembersServeChunksOnlyForAStalledShard(t *testing.T) {
	n := newTestNetwork(t, 1, 6, 5, largeAccountCount)
	strong, weak, joiner := n.validators[:3], n.validators[3:5], n.validators[5]
	n.runEpochs(1, 1, n.validators[:5]...)
	for id, capacity := range []reputation.Capacity{100, 100, 100, 10, 10} {
		n.root.Validators[id].Capacity = capacity
	}
	n.enableLoadPolicy(0)
	sourceBehavior{isSilent: true}.applyTo(strong...)
	joiner.openChain()
	n.world.RunFor(minRequestTimeout)
	require.Zero(t, weak[0].countSent()+weak[1].countSent(), "a weak member was asked first")
	n.world.RunFor(2 * downloadWindow)
	require.False(t, joiner.chain.download != nil && joiner.chain.download.hasChunks())
	n.markStalled()
	n.requireSynced(2*lagWindow, joiner)
}

func TestSlowDownloadContinuesWhileTheNextCommitteeLacksAQuorum(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 100_000)
	source, joiner := n.validators[0], n.validators[1]
	n.runEpochs(1, 1, source)
	n.enableLoadPolicy(5 * time.Second)
	n.announceNextCommittee(joiner)
	sourceBehavior{delay: 700 * time.Millisecond}.applyTo(source)
	joiner.openChain()
	require.False(t, n.world.RunUntil(func() bool { return joiner.isLight }, time.Minute))
	require.True(t, joiner.isSynced())
}

func TestDownloadThatOutlastsItsSeatSuspendsTheNextOne(t *testing.T) {
	n, _, joiner := startPartialDownload(t, 1)
	n.enableLoadPolicy(5 * time.Second)
	joiner.chain.Close()
	requestCount := joiner.countSent()
	joiner.openChain()
	n.runRounds(16)
	require.True(t, joiner.isLight)
	require.Equal(t, requestCount, joiner.countSent())
	n.runRounds(12)
	n.requireSynced(time.Second, joiner)
	require.False(t, joiner.isLight)
}

// The capacity is that of unanswered probes, so only the download shows whether the machine is slow.
func TestSlowDownloadAtAWeakCapacityEndsSyncsWithoutLoad(t *testing.T) {
	for _, isSlow := range []bool{false, true} {
		n := newTestNetwork(t, 1, 2, 1, 100_000)
		source, joiner := n.validators[0], n.validators[1]
		n.runEpochs(1, 1, source)
		n.enableLoadPolicy(15 * time.Second)
		n.root.Validators[joiner.id].Capacity = reputation.ComputeRate(reputation.MaxDelay)
		n.publishRoot(func(_ *rootchain.State, record *rootchain.ShardRecord) {
			record.Head = new(*record.Head)
			record.Head.TransferCount = 0
		})
		if isSlow {
			sourceBehavior{delay: 700 * time.Millisecond}.applyTo(source)
		}
		joiner.openChain()
		require.Equal(t, isSlow, n.world.RunUntil(func() bool { return joiner.isLight }, 4*downloadWindow))
		if isSlow {
			joiner.chain.Close()
			requestCount := joiner.countSent()
			joiner.openChain()
			n.world.RunFor(10 * time.Minute)
			require.Equal(t, requestCount, joiner.countSent())
			sourceBehavior{}.applyTo(source)
			n.root.Validators[joiner.id].Capacity = 1000
		}
		n.requireSynced(2*downloadWindow, joiner)
	}
}

func TestSlowRootImportsPreventADownload(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 1000)
	source, joiner := n.validators[0], n.validators[1]
	n.runEpochs(1, 1, source)
	n.enableLoadPolicy(15 * time.Second)
	joiner.service.ObserveRootSpeed(&rootchain.Update{IsSlow: true})
	joiner.openChain()
	n.world.RunFor(time.Minute)
	require.True(t, joiner.isLight)
	require.Zero(t, joiner.countSent())
	joiner.service.ObserveRootSpeed(&rootchain.Update{})
	n.requireSynced(2*downloadWindow, joiner)
}
