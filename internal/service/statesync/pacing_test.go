package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"

	"github.com/salvora/salvora/internal/core/rootchain"
)

func (n *testNetwork) enablePacing() {
	n.publishRoot(func(root *rootchain.State, _ *rootchain.ShardRecord) {
		root.Parameters.EpochDuration, root.EpochStart = 2*maxSpreadDuration, root.Timestamp
		root.Parameters.ShortEpochDuration = root.Parameters.EpochDuration
	})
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
		n.runRounds(1)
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
	pace := chunkPace{startTime: time.Minute, duration: 10 * time.Second}
	for elapsed, expectedCount := range map[time.Duration]int{0: 1, 5 * time.Second: 501, pace.duration: 1000} {
		require.Equal(t, expectedCount, pace.countDueChunks(pace.startTime+elapsed, 1000))
	}
}

func TestSnapshotIsServedDuringItsPacedWrite(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 100_000)
	source, joiner := n.validators[0], n.validators[1]
	n.enablePacing()
	n.runEpochs(1, 1, n.validators...)
	n.world.RunFor(time.Second)
	written := source.chain.store.getNewestSnapshot()
	require.InDelta(t, minPacedChunks, written.writtenCount, minPacedChunks/2)
	joiner.openChain()
	n.requireSynced(time.Second, joiner)
	require.False(t, written.isDurable())
	require.True(t, n.world.RunUntil(written.isDurable, maxSpreadDuration/2))
	source.restartChain()
	n.requireSynced(time.Second, source)
	require.Equal(t, []protocol.Height{1}, source.snapshotLoads)
}

func TestYieldingChainSyncsOnlyAfterwards(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 0)
	mover := n.validators[1]
	n.runEpochs(1, 2, n.validators[0])
	mover.openChain()
	mover.chain.SetYielding(true)
	n.world.RunFor(10 * time.Second)
	require.Nil(t, mover.chain.GetFinalState())
	mover.chain.SetYielding(false)
	n.requireSynced(10*time.Second, mover)
}

func TestOnlyAnEarlyMoversReplayIsPaced(t *testing.T) {
	const member, mover = 0, 1
	for name, test := range map[string]struct {
		self                    protocol.ValidatorID
		epochAge, lag, expected time.Duration
	}{
		"mover":              {mover, 30 * time.Second, 20 * time.Second, 750 * time.Millisecond},
		"member":             {member, 30 * time.Second, 20 * time.Second, 0},
		"late in the epoch":  {mover, 90 * time.Second, 20 * time.Second, 0},
		"almost at the head": {mover, 30 * time.Second, time.Second, 0},
	} {
		committee := &protocol.Committee{Members: []protocol.ValidatorID{member}}
		root := *newTestNetwork(t, 1, 2, 1, 0).root
		root.Parameters, root.Timestamp = protocol.DefaultParameters(2, 1, 2*time.Minute), root.EpochStart.Add(test.epochAge)
		root.Assignment = &rootchain.Assignment{Shards: []*protocol.Committee{committee}}
		root.Shards = []*rootchain.ShardRecord{{Head: &protocol.ShardHeader{TransferCount: 1}, Term: rootchain.Term{Committee: committee}}}
		parent := &protocol.ShardHeader{Timestamp: root.Timestamp.Add(-test.lag)}
		next := &protocol.ShardHeader{Timestamp: parent.Timestamp.Add(time.Second)}
		require.Equal(t, test.expected, getReplayInterval(&root, test.self, parent, next), name)
	}
}

func TestOnlyAPacedWriteStepIsBounded(t *testing.T) {
	for pace, expectedCount := range map[chunkPace]int{{}: 2000, {startTime: time.Minute, duration: 20 * time.Second}: 31} {
		require.Equal(t, expectedCount, pace.getStepLimit(2000))
	}
}

func TestSecondCheckpointKeepsTheWritePaced(t *testing.T) {
	n := newTestNetwork(t, 1, 1, 1, 100_000)
	stored := n.validators[0].chain.store
	n.enablePacing()
	n.runEpochs(1, 1, n.validators...)
	first := stored.getNewestSnapshot()
	n.runEpochs(1, 1, n.validators...)
	n.world.RunFor(time.Second)
	require.False(t, first.isDurable())
	require.True(t, n.world.RunUntil(first.isDurable, maxSpreadDuration))
	n.world.RunFor(time.Second)
	require.False(t, stored.getNewestSnapshot().isDurable())
	require.True(t, n.world.RunUntil(stored.getNewestSnapshot().isDurable, maxSpreadDuration))
}

func TestLargeDownloadLeavesHalfOfASlowLinkInALongEpoch(t *testing.T) {
	const chunkCount = 4000 // 7.5 million accounts
	n := newTestNetwork(t, 1, 2, 1, 0)
	n.enableLoadPolicy(30 * time.Second)
	short, long, joiner := *n.root, *n.root, n.validators[1]
	long.Parameters.EpochDuration = 30 * time.Minute
	pace := drawDownloadPace(joiner.service.loop, &long, joiner.id, 0)
	require.Equal(t, 1+chunkCount/2, pace.countDueChunks(pace.startTime+50*time.Second, chunkCount))
	require.Equal(t, chunkCount/10, pace.countDueChunks(pace.startTime+40*time.Second, chunkCount/10))
	pace.shortenDownload(&short)
	require.Equal(t, chunkCount, pace.countDueChunks(pace.startTime+20*time.Second, chunkCount))
}
