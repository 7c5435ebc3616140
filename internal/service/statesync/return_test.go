package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

const oneWayDelay = 100 * time.Millisecond

// startDistantJoiner returns a validator without a state, whose messages take oneWayDelay.
func startDistantJoiner(t *testing.T, accountCount int) (n *testNetwork, members []*testValidator, joiner *testValidator) {
	const memberCount = maxChunkSources + 2
	n = newTestNetwork(t, 1, memberCount+1, memberCount, accountCount)
	members, joiner = n.validators[:memberCount], n.validators[memberCount]
	n.runEpochs(1, 2, members...)
	n.world.SetLinkHook(func(hosttest.Packet) hosttest.Link { return hosttest.Link{Delay: oneWayDelay} })
	return n, members, joiner
}

func TestLargeDownloadTakesFewRoundTrips(t *testing.T) {
	longtest.SkipIfShort(t)
	n, _, joiner := startDistantJoiner(t, 8*largeAccountCount)
	joiner.openChain()
	n.requireSynced(12*2*oneWayDelay, joiner)
}

func TestDownloadFromALaggingRootStateMovesToTheNewestCheckpoint(t *testing.T) {
	n, members, joiner := startDistantJoiner(t, largeAccountCount)
	joiner.openChain()
	require.True(t, n.world.RunUntil(func() bool { return joiner.countSent(KindChunkRequest) > 1 }, time.Second))
	n.startEpoch(members...)
	n.stageBlock()
	n.root.Timestamp = n.root.Timestamp.Add(time.Minute)
	n.finalizeBlocks()
	n.requireSynced(10*time.Second, joiner)
	require.Equal(t, []protocol.Height{getNewestCheckpoint(n.getRecord()).Height}, joiner.snapshotLoads)
}

func TestMoverFetchesBlocksDuringItsDownload(t *testing.T) {
	n, members, mover := startDistantJoiner(t, largeAccountCount)
	n.enableLoadPolicy(time.Minute)
	n.enablePacing()
	mover.openChain()
	n.runRounds(4)
	n.world.RunFor(4 * oneWayDelay)
	require.Nil(t, mover.final)
	for _, member := range members {
		member.alterMessage = func(message host.Message) (time.Duration, bool) { return 0, message.Kind() != KindBlockResponse }
	}
	n.requireSynced(maxSpreadDuration, mover)
}

func TestMoverAwaitsTheCheckpointWhileTheLastTermOfAnEpochContinues(t *testing.T) {
	n, members, mover := startDistantJoiner(t, 0)
	n.enableLoadPolicy(time.Minute)
	n.publishRoot(func(root *rootchain.State, _ *rootchain.ShardRecord) { root.Epoch++ })
	mover.openChain()
	n.runRounds(int(3 * n.root.Parameters.LeaderTimeout / roundDuration))
	n.startTerm()
	n.runRounds(1)
	n.requireSynced(time.Minute, append(members, mover)...)
	require.Equal(t, []protocol.Height{n.getRecord().Head.Height}, mover.snapshotLoads)
}
