package statesync

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// recordLengthOffset is the position in a storage record of the second byte of its length.
const recordLengthOffset = 5

// newLastHolders returns a network in which only the holders can supply the state. Each has one snapshot, of height 4.
func newLastHolders(t *testing.T, holderCount, extraAccountCount int) (n *testNetwork, holders []*testValidator, learner *testValidator) {
	n = newTestNetwork(t, 1, holderCount+1, holderCount, extraAccountCount)
	holders, learner = n.validators[:holderCount], n.validators[holderCount]
	n.runRounds(3)
	n.runEpochs(1, 8, holders...)
	n.world.RunFor(time.Minute)
	for _, validator := range n.validators {
		validator.lacksGenesis = true
		stored := validator.getStore()
		stored.removeSnapshot(stored.findSnapshot(0), stored.deleteSnapshot)
		require.NoError(t, validator.fs.SyncDirectory(getShardDirectory(0)))
	}
	return n, holders, learner
}

func (v *testValidator) getStore() *store { return v.service.replicas[0].store }

func (v *testValidator) damageBlock(height protocol.Height, byteOffset int) {
	location := v.getStore().blocks.findFinalBlock(height).location
	v.fs.FlipBit(getShardDirectory(0)+"/"+storage.FormatNumberedName(location.Segment, ".log"), 8*(int(location.Offset)+byteOffset))
}

func (v *testValidator) getSnapshotFile() (name string, size int) {
	name = v.listFiles(snapshotSuffix)[0]
	file, err := v.fs.Open(name)
	require.NoError(v.network.t, err)
	fileSize, err := file.Size()
	require.NoError(v.network.t, err)
	return name, int(fileSize)
}

// requireOfflineState checks that the disks of holders rebuild the head.
func requireOfflineState(n *testNetwork, holders ...*testValidator) {
	var disks []storage.FS
	for _, holder := range holders {
		disks = append(disks, holder.fs.Clone())
	}
	state, err := ReadState(OfflineSource{
		Config: n.ledger.Config, Directories: disks, LoadGenesis: func() (*ledger.State, error) { return nil, storage.ErrCorrupt },
		FindArchivedBlock: func(protocol.Height, protocol.Hash) *protocol.ShardBlock { return nil },
	}, n.getRecord().Head)
	require.NoError(n.t, err)
	require.Equal(n.t, n.getRecord().HeadHash, state.HeaderHash())
}

func TestS16DamagedOldBlockCostsNoLaterBlock(t *testing.T) {
	for _, byteOffset := range []int{0, recordLengthOffset, recordLengthOffset + 2, 100} {
		t.Run(fmt.Sprint(byteOffset), func(t *testing.T) {
			n, holders, learner := newLastHolders(t, 1, 0)
			holders[0].damageBlock(2, byteOffset)
			for range 2 {
				holders[0].restartChain()
				n.requireSynced(time.Second, holders[0])
			}
			learner.openChain()
			n.requireSynced(time.Second, learner)
		})
	}
}

func TestS16HoldersWithDifferentDamagedBlocksRebuildTheHead(t *testing.T) {
	n, holders, _ := newLastHolders(t, 2, 0)
	holders[0].damageBlock(5, 100)
	holders[0].damageBlock(8, recordLengthOffset)
	holders[1].damageBlock(6, 100)
	holders[1].damageBlock(11, 0)
	requireOfflineState(n, holders...)
	for _, holder := range holders {
		holder.restartChain()
	}
	requireOfflineState(n, holders...)
	for range 8 {
		n.startTerm()
		n.world.RunFor(time.Second)
	}
	n.requireSynced(0, holders...)
	require.Empty(t, n.world.GetHandlerErrors())
}

func TestS16SnapshotWithIntactChunksSurvivesDamageToTheRest(t *testing.T) {
	for part, getOffset := range map[string]func(size int) int{
		"file header": func(int) int { return 20 },
		"manifest":    func(int) int { return 60 },
		"table":       func(size int) int { return size - 20 },
		"trailer":     func(size int) int { return size - 1 },
	} {
		t.Run(part, func(t *testing.T) {
			n, holders, _ := newLastHolders(t, 1, 0)
			name, size := holders[0].getSnapshotFile()
			holders[0].fs.FlipBit(name, 8*getOffset(size))
			requireOfflineState(n, holders...)
			holders[0].restartChain()
			n.requireSynced(time.Second, holders[0])
			require.Empty(t, holders[0].listFiles(storage.DamagedSuffix))
		})
	}
}

func TestS16SnapshotIsReadAgainAfterATransientError(t *testing.T) {
	n, holders, _ := newLastHolders(t, 1, 0)
	holder := holders[0]
	name, size := holder.getSnapshotFile()
	holder.fs.FlipBit(name, 8*size/2)
	holder.restartChain()
	n.world.RunFor(time.Minute)
	require.False(t, holder.isSynced())

	holder.fs.FlipBit(name+storage.DamagedSuffix, 8*size/2)
	holder.restartChain()
	n.requireSynced(time.Second, holder)
	require.Equal(t, []string{name}, holder.listFiles(snapshotSuffix))
}

func TestS16HoldersWithDifferentDamagedChunksRebuildTheState(t *testing.T) {
	for _, scenario := range []string{"members", "restarted leavers", "running leavers"} {
		t.Run(scenario, func(t *testing.T) {
			n, holders, learner := newLastHolders(t, 2, largeAccountCount)
			for index, holder := range holders {
				name, size := holder.getSnapshotFile()
				holder.fs.FlipBit(name, 8*size*(index+1)/4)
			}
			requireOfflineState(n, holders...)
			for _, holder := range holders {
				if scenario != "running leavers" {
					holder.restartChain()
				}
				if scenario != "members" {
					holder.chain.Close()
				}
			}
			if scenario == "members" {
				n.requireSynced(5*time.Second, holders...)
				require.Less(t, holders[0].countSent(KindChunkRequest), n.genesisState.ChunkCount()/2, "its intact chunks were downloaded")
			}
			learner.openChain()
			n.requireSynced(20*time.Second, learner)
			require.Empty(t, n.world.GetHandlerErrors())
		})
	}
}

// A block's body may hold bytes of a faulty leader's choice, which a search for intact records finds after damage.
func TestRecordInsideADamagedBlockIsNotStored(t *testing.T) {
	n, holders, _ := newLastHolders(t, 1, 0)
	holder, head := holders[0], n.getRecord().Head
	future := *head
	future.Height, future.Epoch = head.Height+1, math.MaxUint32
	inner := storagetest.NewMemoryFS()
	blocks, err := openBlockStore(inner, "inner", nil)
	require.NoError(t, err)
	require.NoError(t, blocks.addBlock(head, head.Hash(), []byte("false body")))
	require.NoError(t, blocks.addBlock(&future, future.Hash(), nil))
	require.NoError(t, blocks.log.Sync())
	carrier := *head
	carrier.Height++
	require.True(t, holder.getStore().addBlock(&carrier, carrier.Hash(), slices.Concat(inner.ReadSyncedFiles("inner")...)))
	require.True(t, holder.getStore().syncBlocks())
	location := holder.getStore().blocks.findEntry(carrier.Height, carrier.Hash()).location
	holder.fs.FlipBit(holder.listFiles(".log")[0], 8*(int(location.Offset)+recordLengthOffset))
	holder.damageBlock(2, 100)
	holder.restartChain()
	n.requireSynced(time.Second, holder)
	require.Equal(t, head.Epoch, holder.getStore().lastEpoch)
}
