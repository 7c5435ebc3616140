package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func TestRetainedBlocksOutlastPruningRestartsAndTheHandover(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 2, 0)
	leaver, stayer := n.validators[0], n.validators[1]
	retainBlocks := func(maxBytes uint64) {
		leaver.service.RetainBlocks(0, func(height protocol.Height) bool { return height <= 3 }, maxBytes)
	}
	retainBlocks(1 << 20)
	n.runEpochs(5, 4, n.validators...)
	leaver.cutPower()
	leaver.startService(n.rootsByHead[0])
	retainBlocks(1 << 20)
	n.runEpochs(3, 4, stayer)
	require.Empty(t, leaver.listFiles(snapshotSuffix))
	child := n.rootsByHead[4].Shards[0].Head
	parent, blocks := leaver.service.ReadAncestors(child, 2, 1<<20)
	require.Len(t, blocks, 2)
	require.Equal(t, []protocol.Hash{parent.Hash(), child.Parent}, []protocol.Hash{blocks[0].Header.Parent, blocks[1].Header.Hash()})

	retainBlocks(1)
	n.runRounds(1)
	require.Empty(t, leaver.fs.ListFiles())
}

func TestLastHolderHandsOverFromTheOldestCheckpoint(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	n := newTestNetwork(t, 1, 9, 1, 0)
	holder, successor := n.validators[0], n.validators[1]
	holder.chain.Close() // It writes no further snapshot, as a member that skips two checkpoints.
	for range maxBlockLag + 100 {
		execution, _ := n.tip.Build(n.ledger.Root, ledger.Draft{Term: n.getRecord().Term.Number})
		n.tip, n.unfinalized = execution.State, append(n.unfinalized, execution)
		require.True(t, holder.chain.store.addBlock(&execution.Block.Header, execution.State.HeaderHash(), codec.Encode(&execution.Block.Body)))
	}
	n.finalizeBlocks()
	require.Len(t, n.getRecord().Checkpoints, 3)
	require.Zero(t, n.getRecord().Checkpoints[0].Height)
	successor.openChain()
	n.requireSynced(5*time.Minute, successor)
}

// The joiner executes a block in about two rounds, so no download brings it to the head.
func TestSlowValidatorIsLightUnderLoadAndCatchesUpWithoutIt(t *testing.T) {
	longtest.SkipIfShort(t)
	n := newTestNetwork(t, 1, 2, 1, 0)
	source, joiner := n.validators[0], n.validators[1]
	n.runEpochs(1, 40, source)
	n.enableLoadPolicy(5 * time.Second)
	joiner.service.loop = slowHost{joiner.service.loop, 2 * roundDuration}
	joiner.openChain()
	n.runEpochs(4, 80, source)
	require.True(t, joiner.isLight)
	loadCount := len(joiner.snapshotLoads)
	for range 24 {
		n.runEpochs(1, 80, source)
		require.True(t, joiner.isLight, "the role changes during a retry")
	}
	require.LessOrEqual(t, len(joiner.snapshotLoads)-loadCount, maxSuspensionDoublings, "downloads in 24 epochs")

	joiner.chain.Close()
	requestCount := joiner.countSent()
	joiner.openChain()
	n.runRounds(20)
	require.True(t, joiner.isLight, "the next seat inherits the suspension")
	require.Equal(t, requestCount, joiner.countSent())

	n.markStalled()
	n.requireSynced(2*time.Minute, joiner)
	require.False(t, joiner.isLight)
}

// The joiner executes blocks a fifth faster than the shard produces them, and its download leaves a lag of about 110 s.
func TestSlowDownloadIsNotRepeatedWhileBlocksCutTheLag(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const roundsPerEpoch = 160
	n := newTestNetwork(t, 1, 2, 1, 250_000)
	source, joiner := n.validators[0], n.validators[1]
	n.runEpochs(1, 4, source)
	n.enableLoadPolicy(roundsPerEpoch * roundDuration)
	source.alterMessage = func(message host.Message) (time.Duration, bool) {
		if message.Kind() == KindChunkResponse {
			return 900 * time.Millisecond, true
		}
		return 0, true
	}
	joiner.service.loop = slowHost{joiner.service.loop, roundDuration * 5 / 6}
	joiner.openChain()
	n.runEpochs(20, roundsPerEpoch, source)
	require.Len(t, joiner.snapshotLoads, 1)
	require.Less(t, n.getRecord().Head.Height-joiner.final.Header().Height, protocol.Height(protocol.MaxPipelineDepth))
}

// slowHost delays the end of each background task.
type slowHost struct {
	host.Host
	delay time.Duration
}

func (h slowHost) RunBackground(work, done func()) {
	h.Host.RunBackground(work, func() { h.After(h.delay, done) })
}

// The shard is stalled, so no later checkpoint replaces the damaged file.
func TestLastHolderHandsOverAfterDamage(t *testing.T) {
	for _, suffix := range []string{snapshotSuffix, ".log"} {
		for _, laterRoundCount := range []int{0, 5} {
			t.Run(fmt.Sprintf("%s before %d blocks", suffix, laterRoundCount), func(t *testing.T) {
				n := newTestNetwork(t, 1, 2, 1, 0)
				holder, successor := n.validators[0], n.validators[1]
				successor.lacksGenesis = true
				n.enableLoadPolicy(time.Minute)
				n.runRounds(5)
				holder.fs.FlipBit(holder.listFiles(suffix)[0], 8*1000)
				successor.openChain()
				n.world.RunFor(time.Second)
				n.runRounds(laterRoundCount)
				n.markStalled()
				for range time.Minute / roundDuration {
					n.publishRoot(func(root *rootchain.State, _ *rootchain.ShardRecord) {
						root.Timestamp = root.Timestamp.Add(roundDuration)
					})
					n.world.RunFor(roundDuration)
				}
				require.True(t, successor.isSynced())
				require.Empty(t, n.world.GetHandlerErrors())
			})
		}
	}
}

func TestDownloadOfAStalledHeadEndsWhenTheShardResumes(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 0)
	lagging := n.validators[1]
	n.enableLoadPolicy(time.Minute)
	lagging.openChain()
	n.requireSynced(time.Second, lagging)
	n.world.SetLinkHook(blockAllLinks)
	n.runRounds(5)
	n.publishRoot(func(root *rootchain.State, _ *rootchain.ShardRecord) {
		root.Timestamp = root.Timestamp.Add(time.Minute)
	})
	require.True(t, n.world.RunUntil(func() bool { return lagging.chain.download != nil }, 2*lagWindow))
	n.world.SetLinkHook(nil)
	n.publishRoot(func(root *rootchain.State, record *rootchain.ShardRecord) { record.ProgressTime = root.Timestamp })
	n.runRounds(8)
	require.True(t, lagging.isSynced())
}

func TestSnapshotThatWouldNotLoadReplacesNoEarlierData(t *testing.T) {
	n := newTestNetwork(t, 1, 1, 1, 0)
	member := n.validators[0]
	n.runEpochs(1, 4, member)
	files, header := member.listFiles(snapshotSuffix), *member.final.Header()
	header.Height += 100
	member.chain.store.writer.saveSnapshot(ledger.NewInactiveState(n.ledger.Config, &header), 0) // Its roots differ from the header's.
	n.runRounds(40)
	require.Equal(t, files, member.listFiles(snapshotSuffix))
	require.Empty(t, member.listFiles(storage.TemporarySuffix))
	n.runEpochs(1, 4, member)
	require.NotEqual(t, files, member.listFiles(snapshotSuffix))
}
