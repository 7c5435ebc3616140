package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// sourceBehavior describes how a faulty source changes its responses.
type sourceBehavior struct {
	name        string
	isSilent    bool
	delay       time.Duration
	alterBlocks func(*BlockResponse) // called for responses with a header
	alterChunk  func(*testNetwork, *ChunkResponse)
}

func (b sourceBehavior) applyTo(sources ...*testValidator) {
	for _, source := range sources {
		source.alterMessage = func(message host.Message) (time.Duration, bool) {
			if blocks, found := message.(*BlockResponse); found && b.alterBlocks != nil && len(blocks.Headers) > 0 {
				b.alterBlocks(blocks)
			}
			if chunk, found := message.(*ChunkResponse); found && b.alterChunk != nil && len(chunk.Data) > 0 {
				b.alterChunk(source.network, chunk)
			}
			return b.delay, !b.isSilent
		}
	}
}

func listSourceBehaviors() []sourceBehavior {
	return []sourceBehavior{
		{name: "silent", isSilent: true},
		{name: "just within the timeout", delay: minRequestTimeout - 30*time.Millisecond},
		{name: "after the timeout", delay: 4 * time.Second},
		{
			name:        "always busy",
			alterBlocks: func(r *BlockResponse) { r.Busy, r.Headers, r.Bodies = true, nil, nil },
			alterChunk:  func(_ *testNetwork, r *ChunkResponse) { r.Busy, r.Data = true, nil },
		},
		{
			name:        "withheld data",
			alterBlocks: func(r *BlockResponse) { r.Headers, r.Bodies = r.Headers[:1], nil },
			alterChunk:  func(_ *testNetwork, r *ChunkResponse) { r.Data = nil },
		},
		{
			name: "repeated header",
			alterBlocks: func(r *BlockResponse) {
				for r.Bodies = nil; len(r.Headers) < maxResponseHeaders; {
					r.Headers = append(r.Headers, r.Headers[0])
				}
			},
		},
		{
			name: "flipped bit",
			alterBlocks: func(r *BlockResponse) {
				for _, body := range r.Bodies {
					body[len(body)/2] ^= 1
				}
			},
			alterChunk: func(_ *testNetwork, r *ChunkResponse) { r.Data[len(r.Data)/2] ^= 1 },
		},
		{
			name:        "invented height",
			alterBlocks: func(r *BlockResponse) { r.Height, r.Headers[0].Height = 1<<60, 1<<60 },
			alterChunk:  func(_ *testNetwork, r *ChunkResponse) { r.Request.Height = 1 << 60 },
		},
		{
			name:        "other state",
			alterBlocks: func(r *BlockResponse) { r.Headers[0].StateRoot[0] ^= 1 },
			alterChunk:  func(n *testNetwork, r *ChunkResponse) { r.Data = n.genesisState.EncodeChunk(0) },
		},
	}
}

func TestSyncTrappedOneHonestPeerIsEnough(t *testing.T) {
	longtest.SkipIfShort(t)
	const memberCount = 10
	for _, behavior := range listSourceBehaviors() {
		for seed := range uint64(2) {
			t.Run(fmt.Sprintf("%s/%d", behavior.name, seed), func(t *testing.T) {
				t.Parallel()
				n := newTestNetwork(t, seed, memberCount+1, memberCount, largeAccountCount/4)
				members, joiner := n.validators[:memberCount], n.validators[memberCount]
				n.runEpochs(2, 1, members...)
				n.runRounds(2 * maxResponseBodies)
				behavior.applyTo(members[1:]...) // The honest member is the leader, which is asked last.
				joiner.openChain()
				n.runEpochs(2, 60, members...)
				n.requireSynced(time.Second, joiner)
				for _, refused := range n.world.GetHandlerErrors() {
					require.NotContains(t, []protocol.ValidatorID{members[0].id, joiner.id}, refused.From, refused.Error())
				}
			})
		}
	}
}

// startPartialDownload returns a network whose last validator has a part of the checkpoint at height 3.
func startPartialDownload(t *testing.T, memberCount int) (n *testNetwork, members []*testValidator, joiner *testValidator) {
	n = newTestNetwork(t, 1, memberCount+1, memberCount, largeAccountCount)
	members, joiner = n.validators[:memberCount], n.validators[memberCount]
	n.runEpochs(2, 2, members...)
	joiner.openChain()
	require.True(t, n.world.RunUntil(func() bool { return joiner.countSent(KindChunkRequest) > 2 }, time.Second))
	return n, members, joiner
}

func TestDownloadIsParallelWithoutDuplicates(t *testing.T) {
	n, members, joiner := startPartialDownload(t, maxChunkSources+2)
	n.requireSynced(time.Second, joiner)
	require.Equal(t, joiner.final.ChunkCount(), joiner.countSent(KindChunkRequest))
	sourceCount := 0
	for _, member := range members {
		sourceCount += min(1, member.countSent(KindChunkResponse))
	}
	require.Equal(t, maxChunkSources, sourceCount)
	require.Zero(t, members[0].countSent(), "the leader served data")
}

func TestSyncTrappedSourcesCrashDuringDownload(t *testing.T) {
	n, members, joiner := startPartialDownload(t, 8)
	for _, member := range members[1:] {
		member.cutPower()
	}
	n.requireSynced(10*time.Second, joiner)
	require.Less(t, members[0].countSent(KindChunkResponse), joiner.final.ChunkCount(), "the download started again")
}

func TestSyncTrappedSlowDownloadKeepsLeasedCheckpoint(t *testing.T) {
	n, members, joiner := startPartialDownload(t, 1)
	sourceBehavior{delay: 450 * time.Millisecond}.applyTo(members...)
	n.runEpochs(4, 8, members...)
	require.Nil(t, joiner.final)
	n.runEpochs(3, 8, members...)
	n.requireSynced(2*time.Second, joiner)
	require.Equal(t, []protocol.Height{3}, joiner.snapshotLoads)

	n.runRounds(int(leaseDuration/roundDuration) + 1)
	require.Len(t, members[0].listFiles(snapshotSuffix), 2)
}

func TestSyncTrappedPrunedCheckpointRestartsDownload(t *testing.T) {
	n, members, joiner := startPartialDownload(t, 2)
	n.world.SetLinkHook(blockAllLinks)
	n.world.RunFor(leaseDuration + time.Second)
	n.runEpochs(3, 2, members...)
	require.Nil(t, members[0].chain.store.findSnapshot(3))
	n.world.SetLinkHook(nil)
	n.requireSynced(3*downloadWindow, joiner)
	require.Equal(t, []protocol.Height{9}, joiner.snapshotLoads)
}

func TestSyncTrappedMissingBlocksFallBackToSnapshot(t *testing.T) {
	n := newTestNetwork(t, 1, 3, 2, 0)
	leaver, lagging, joiner := n.validators[0], n.validators[1], n.validators[2]
	n.runEpochs(1, 2, leaver, lagging)
	lagging.cutPower()
	n.runRounds(2)
	n.runEpochs(1, 2, n.validators...)
	joiner.openChain()
	n.requireSynced(time.Second, joiner)
	leaver.cutPower() // The only copy of heights 3 and 4.
	lagging.restartChain()
	n.runRounds(int(lagWindow/roundDuration) + 12)
	require.True(t, lagging.isSynced())
	require.Equal(t, []protocol.Height{1, 5}, lagging.snapshotLoads)
}

func TestRestartChoosesBlocksOrSnapshot(t *testing.T) {
	for _, test := range []struct {
		name                       string
		epochCount, roundsPerEpoch int
		expectedLoads              []protocol.Height
	}{
		{"short gap", 1, 5, []protocol.Height{0}},
		{"gap of several header responses", 1, 2*maxResponseHeaders + 10, []protocol.Height{0}},
		{"below both checkpoints", 3, 5, []protocol.Height{0, 13}},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := newTestNetwork(t, 1, 4, 4, 0)
			lagging := n.validators[3]
			n.runRounds(2)
			lagging.cutPower()
			n.runEpochs(test.epochCount, test.roundsPerEpoch, n.validators...)
			lagging.restartChain()
			n.requireSynced(2*time.Second, lagging)
			require.Equal(t, test.expectedLoads, lagging.snapshotLoads)
			require.Empty(t, n.world.GetHandlerErrors())
		})
	}
}

func TestSyncTrappedOnlySourceAnswersAfterTimeout(t *testing.T) {
	n := newTestNetwork(t, 1, 31, 30, 0)
	members, joiner := n.validators[:30], n.validators[30]
	joiner.openChain()
	sourceBehavior{isSilent: true}.applyTo(members...)
	sourceBehavior{delay: 2 * minRequestTimeout}.applyTo(members[7])
	n.runRounds(80)
	for range 80 {
		n.runRounds(1)
		require.Less(t, n.getRecord().Head.Height-joiner.final.Header().Height, protocol.Height(16))
	}
}

func TestRequestRateIsBoundedWhenNoPeerHasData(t *testing.T) {
	n := newTestNetwork(t, 1, 30, 1, 0)
	n.runEpochs(2, 1, n.validators[0])
	n.validators[0].cutPower()
	joiner := n.validators[1]
	joiner.openChain()
	n.world.RunFor(time.Minute)
	require.Less(t, joiner.countSent(), int(time.Minute/retryDelay))
	n.validators[0].restartChain()
	n.requireSynced(5*time.Second, joiner)
}
