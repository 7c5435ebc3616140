package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestS16LeaverServesUntilLaterCommitteeCertifies(t *testing.T) {
	for _, restartsAll := range []bool{false, true} {
		t.Run(fmt.Sprintf("restart %t", restartsAll), func(t *testing.T) {
			n := newTestNetwork(t, 1, 20, 1, 0)
			leaver, successors := n.validators[0], n.validators[1:4]
			n.runEpochs(2, 4, leaver)
			leaver.chain.Close()
			for range 2 * maxLeaseEpochs {
				n.startEpoch(successors...)
				n.world.RunFor(leaseDuration)
			}
			if restartsAll { // No validator remembers the leaver's committee afterwards.
				for _, validator := range n.validators {
					validator.cutPower()
					validator.startService(n.root)
				}
			}
			for _, successor := range successors {
				successor.openChain()
			}
			n.requireSynced(10*time.Second, successors...)

			n.stageBlock()
			leaver.service.ObserveRoot(n.root)
			require.NotEmpty(t, leaver.fs.ListFiles())
			n.finalizeBlocks()
			require.Empty(t, leaver.fs.ListFiles())
			require.True(t, leaver.service.replicas[0].store.isEmpty())

			leaver.openChain()
			n.requireSynced(time.Second, leaver)
			require.Empty(t, n.world.GetHandlerErrors())
		})
	}
}

func TestS16LeaverRebuildsUnwrittenCheckpoint(t *testing.T) {
	for _, unwrittenCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprintf("%d unwritten", unwrittenCount), func(t *testing.T) {
			n := newTestNetwork(t, 1, 2, 1, 0)
			leaver, successor := n.validators[0], n.validators[1]
			n.runEpochs(1, 3, leaver)
			for range unwrittenCount {
				n.startEpoch(leaver)
				n.stageBlock()
				n.finalizeBlocks()
			}
			leaver.cutPower()
			n.startEpoch(successor)
			leaver.startService(n.root)
			successor.openChain()
			n.requireSynced(10*time.Second, successor)
			n.runRounds(2)
			require.Empty(t, leaver.fs.ListFiles())
		})
	}
}

func TestS16DataOfNextShardSurvivesRestart(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 0)
	mover := n.validators[1]
	mover.openChain()
	n.runRounds(2)
	mover.cutPower()
	n.runEpochs(1, 2, n.validators[0])
	n.announceNextCommittee(n.validators...)
	mover.restartChain()
	n.requireSynced(time.Second, mover)
	require.Zero(t, mover.countSent(KindChunkRequest))
}

func TestStagedBlocksAreServedBeforeFinalityIsKnown(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 2, 0)
	voter, absentee := n.validators[0], n.validators[1]
	n.runRounds(2)
	absentee.cutPower()
	for range protocol.MaxPipelineDepth {
		n.stageBlock()
	}
	voter.cutPower()
	n.finalizeBlocks()
	voter.startService(n.rootsByHead[2])
	absentee.restartChain()
	n.requireSynced(time.Second, absentee)
}

func TestMoverWaitsForCheckpointOfNewEpoch(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 0)
	member, mover := n.validators[0], n.validators[1]
	n.runEpochs(1, 10, member)
	n.startEpoch(member)
	mover.openChain()
	n.world.RunFor(2 * roundDuration)
	n.runRounds(2)
	require.True(t, mover.isSynced())
	require.Equal(t, []protocol.Height{11}, mover.snapshotLoads)
}

func TestGenesisStateIsDownloadedIfMissing(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 0)
	joiner := n.validators[1]
	n.runRounds(3)
	joiner.lacksGenesis = true
	joiner.openChain()
	n.requireSynced(time.Second, joiner)
	require.Equal(t, n.genesisState.ChunkCount(), joiner.countSent(KindChunkRequest))
}
