package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/rootchain"
)

func (n *testNetwork) enablePacing() {
	n.publishRoot(func(root *rootchain.State, _ *rootchain.ShardRecord) {
		root.Parameters.EpochDuration, root.EpochStart = 2*maxSpreadDuration, root.Timestamp
	})
}

func TestSnapshotWritesAreSpreadOverTheEpoch(t *testing.T) {
	n := newTestNetwork(t, 1, 20, 20, 0)
	n.runRounds(2)
	n.enablePacing()
	n.runEpochs(1, 1, n.validators...)
	countDurable := func() (count int) {
		for _, member := range n.validators {
			if member.chain.store.getNewestSnapshot().isDurable() {
				count++
			}
		}
		return count
	}
	n.world.RunFor(maxSpreadDuration / 2)
	require.InDelta(t, 10, countDurable(), 6)
	n.world.RunFor(maxSpreadDuration/2 + time.Second)
	require.Equal(t, 20, countDurable())
}

func TestS16DelayedSnapshotSurvivesPowerLossAndHandover(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		n := newTestNetwork(t, 1, 2, 1, 0)
		leaver, successor := n.validators[0], n.validators[1]
		n.enablePacing()
		n.runEpochs(3, 2, leaver)
		n.startEpoch(successor)
		if losesPower {
			leaver.cutPower()
			leaver.startService(n.root)
		} else {
			leaver.chain.Close()
		}
		successor.openChain()
		n.requireSynced(10*time.Second, successor)
		n.runRounds(2)
		n.world.RunFor(maxSpreadDuration)
		require.Empty(t, leaver.fs.ListFiles())
	}
}

func TestOnlyAMoversDownloadIsPaced(t *testing.T) {
	n := newTestNetwork(t, 1, 8, 6, 100_000)
	member, mover := n.validators[6], n.validators[7]
	n.runEpochs(1, 2, n.validators[:7]...)
	n.enablePacing()
	member.openChain()
	mover.openChain()
	require.Zero(t, drawDownloadPace(member.chain.loop, n.root, member.service.self, 0))
	n.world.RunFor(time.Second)
	require.LessOrEqual(t, mover.chain.download.firstMissing, 2*minPacedChunks)
	require.Less(t, mover.countSent(KindChunkRequest), member.countSent(KindChunkRequest))
	n.requireSynced(maxSpreadDuration, member, mover)
}

func TestDownloadPaceEndsOnTime(t *testing.T) {
	pace := downloadPace{startTime: time.Minute, duration: 10 * time.Second}
	for elapsed, expectedCount := range map[time.Duration]int{0: 1, 5 * time.Second: 501, pace.duration: 1000} {
		require.Equal(t, expectedCount, pace.countDueChunks(pace.startTime+elapsed, 1000))
	}
}
