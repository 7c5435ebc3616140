package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

func TestVoterCostsOneSyncPerBlockAndNoMessage(t *testing.T) {
	n := newTestNetwork(t, 1, 3, 3, 0)
	voter := n.validators[1]
	n.runRounds(1)
	var reported, staged []*ledger.Execution
	voter.onFinal = func(execution *ledger.Execution) { reported = append(reported, execution) }
	before := voter.fs.GetUsage()
	for range 10 {
		staged = append(staged, n.stageBlock(), n.stageBlock(), n.stageBlock())
		n.finalizeBlocks()
		n.world.RunFor(roundDuration)
	}
	require.Len(t, reported, len(staged))
	for index := range staged {
		require.Same(t, staged[index], reported[index], "block %d was executed again", index)
	}
	require.Equal(t, len(staged), voter.fs.GetUsage().SyncCount-before.SyncCount)
	require.Equal(t, 2*len(staged), voter.fs.GetUsage().OperationCount-before.OperationCount)
	require.Zero(t, voter.countSent())
}

func TestLearnerSendsOneRequestPerRootBlock(t *testing.T) {
	for _, blocksPerRound := range []int{1, 2, protocol.MaxPipelineDepth} {
		t.Run(fmt.Sprint(blocksPerRound), func(t *testing.T) {
			const roundCount = 20
			n := newTestNetwork(t, 1, 5, 4, 0)
			learner := n.validators[4]
			learner.openChain()
			n.runRounds(1)
			requestCount, syncCount := learner.countSent(), learner.fs.GetUsage().SyncCount
			for range roundCount {
				for range blocksPerRound {
					n.stageBlock()
				}
				n.finalizeBlocks()
				n.world.RunFor(roundDuration)
				require.True(t, learner.isSynced())
			}
			require.Equal(t, roundCount, learner.countSent()-requestCount)
			require.Equal(t, roundCount, learner.fs.GetUsage().SyncCount-syncCount)
		})
	}
}

func TestS4AbandonedBlocksAreNeverReported(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 2, 0)
	n.runRounds(2)
	n.stageBlock()
	n.stageBlock()
	n.world.RunFor(time.Second)
	require.EqualValues(t, 2, n.validators[0].chain.GetFinalState().Header().Height)
	require.Len(t, n.validators[0].service.ReadFinalBlocks(0, 1, 1<<20), 2)

	n.validators[1].cutPower()
	n.startTerm()
	n.runRounds(3)
	n.validators[1].restartChain()
	n.requireSynced(time.Second, n.validators...)
	blocks := n.validators[1].service.ReadFinalBlocks(0, 1, 1<<20)
	require.Len(t, blocks, 5)
	for index, block := range blocks {
		require.Equal(t, n.ledger.Root.Headers[0][index+1].Hash(), block.Header.Hash())
		require.NoError(t, block.CheckPayload())
	}
	require.Len(t, n.validators[1].service.ReadFinalBlocks(0, 2, 1), 1)
	require.Empty(t, n.validators[1].service.ReadFinalBlocks(9, 1, 1))
}

func TestVoterFetchesOnlyAfterGracePeriod(t *testing.T) {
	for _, proposalArrives := range []bool{true, false} {
		t.Run(fmt.Sprint(proposalArrives), func(t *testing.T) {
			n := newTestNetwork(t, 1, 2, 2, 0)
			voter := n.validators[1]
			n.runRounds(1)
			execution := n.buildBlock()
			require.True(t, n.validators[0].chain.Stage(execution))
			n.finalizeBlocks()
			n.world.RunFor(roundDuration / 2)
			require.False(t, voter.isSynced())
			if proposalArrives {
				require.True(t, voter.chain.Stage(execution))
				require.True(t, voter.isSynced())
			}
			n.world.RunFor(roundDuration)
			require.True(t, voter.isSynced())
			require.Equal(t, proposalArrives, voter.countSent() == 0)
		})
	}
}

func TestOnFinalMayStageAndClose(t *testing.T) {
	n := newTestNetwork(t, 1, 1, 1, 0)
	voter := n.validators[0]
	n.stageBlock()
	second, third := n.buildBlock(), n.stageBlock()
	voter.onFinal = func(*ledger.Execution) {
		require.True(t, voter.chain.Stage(third))
		require.EqualValues(t, 1, voter.final.Header().Height, "onFinal ran inside itself")
		voter.chain.Close()
	}
	n.finalizeBlocks()
	require.True(t, voter.chain.Stage(second))
	n.world.RunFor(time.Second)
	require.EqualValues(t, 1, voter.final.Header().Height)
	require.False(t, voter.chain.Stage(third))

	voter.onFinal = nil
	voter.openChain()
	n.requireSynced(time.Second, voter)
	require.Panics(t, voter.openChain)
}

func TestReplayYieldsBetweenBlocks(t *testing.T) {
	n := newTestNetwork(t, 1, 1, 1, 0)
	voter := n.validators[0]
	n.runRounds(30)
	hasYielded := true
	voter.onFinal = func(*ledger.Execution) {
		require.True(t, hasYielded)
		hasYielded = false
		voter.service.loop.Post(func() { hasYielded = true })
	}
	voter.restartChain()
	n.requireSynced(time.Second, voter)
}

func TestSnapshotAboveHeadWaitsForRootChain(t *testing.T) {
	n := newTestNetwork(t, 1, 1, 1, 0)
	voter := n.validators[0]
	n.runEpochs(4, 3, voter)
	voter.startService(n.rootsByHead[0])
	voter.openChain()
	n.world.RunFor(time.Minute)
	require.Nil(t, voter.chain.GetFinalState())
	voter.service.ObserveRoot(n.root)
	n.requireSynced(time.Second, voter)
}

func TestUnboundedGrowthOverEpochs(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 0)
	n.payloadSize = 16 << 10
	n.validators[1].openChain()
	n.requireSynced(time.Second, n.validators[1])
	const roundsPerEpoch, blockOverhead = 10, 512 // The overhead covers a header and the framing of the log.
	for range 30 {
		n.runEpochs(1, roundsPerEpoch, n.validators[0])
		stateSize := 0
		for index := range n.tip.ChunkCount() {
			stateSize += len(n.tip.EncodeChunk(index))
		}
		require.Less(t, stateSize, 7*n.payloadSize)
		for _, validator := range n.validators {
			require.LessOrEqual(t, len(validator.listFiles(snapshotSuffix)), 2)
			require.LessOrEqual(t, len(validator.chain.store.blocks.entries), 2*roundsPerEpoch)
			require.Less(t, validator.fs.GetUsage().ByteCount-2*stateSize, 4*roundsPerEpoch*(n.payloadSize+blockOverhead))
			require.Empty(t, validator.chain.staged)
		}
	}
	n.requireSynced(0, n.validators...)
}

func TestUnboundedGrowthOfAbandonedTerms(t *testing.T) {
	longtest.SkipIfShort(t)
	n := newTestNetwork(t, 1, 1, 1, 0)
	voter := n.validators[0]
	n.runRounds(5)
	n.payloadSize = 256 << 10
	for range 30 {
		for range protocol.MaxPipelineDepth {
			require.GreaterOrEqual(t, int(n.stageBlock().Block.Header.PayloadSize), n.payloadSize)
		}
		n.startTerm()
		require.Less(t, voter.fs.GetUsage().ByteCount, 3*maxGarbageSize)
		require.Len(t, voter.chain.store.blocks.entries, 5)
		require.Empty(t, voter.chain.staged)
	}
	voter.restartChain()
	n.requireSynced(time.Second, voter)
}

func TestSlowSnapshotWritesSkipCheckpoints(t *testing.T) {
	n := newTestNetwork(t, 1, 1, 1, 0)
	voter := n.validators[0]
	n.world.SetBackgroundDelay(3 * time.Second)
	for range 40 {
		n.runEpochs(1, 1, voter)
		require.True(t, voter.isSynced())
		require.LessOrEqual(t, len(voter.chain.store.snapshots), 4)
	}
	n.world.SetBackgroundDelay(time.Millisecond)
	voter.restartChain()
	n.requireSynced(time.Second, voter)
}
