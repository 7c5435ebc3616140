package statesync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

func blockAllLinks(hosttest.Packet) hosttest.Link { return hosttest.BlockedLink() }

// runLifecycle takes validator 1 through a download, learning, voting and pruning, with a fault on its
// disk. It returns the highest height that the validator reported or staged.
func runLifecycle(t *testing.T, seed uint64, injectFault func(*storagetest.MemoryFS)) (*testValidator, protocol.Height) {
	n := newTestNetwork(t, seed, 2, 1, 0)
	n.payloadSize = 20 << 10
	subject := n.validators[1]
	n.runEpochs(1, 2, n.validators[0])
	injectFault(subject.fs)
	subject.openChain()
	n.runRounds(2)
	var confirmedHeight protocol.Height
	for round := range 10 {
		if round%2 == 0 {
			n.startEpoch(n.validators...)
		}
		if execution := n.stageBlock(); subject.node.IsRunning() {
			confirmedHeight = execution.Block.Header.Height
		}
		n.finalizeBlocks()
		n.world.RunFor(roundDuration)
	}
	if subject.final != nil {
		confirmedHeight = max(confirmedHeight, subject.final.Header().Height)
	}
	return subject, confirmedHeight
}

// requireRecovery checks that subject reaches confirmedHeight without any peer (S1), and then the head.
func requireRecovery(t *testing.T, subject *testValidator, confirmedHeight protocol.Height) {
	n := subject.network
	subject.fs.SetCapacity(0)
	subject.cutPower()
	n.world.SetLinkHook(blockAllLinks)
	subject.startService(n.rootsByHead[confirmedHeight])
	subject.openChain()
	n.world.RunFor(time.Second)
	if confirmedHeight > 0 {
		require.NotNil(t, subject.final)
		require.Equal(t, confirmedHeight, subject.final.Header().Height)
	}
	n.world.SetLinkHook(nil)
	subject.service.ObserveRoot(n.root)
	n.requireSynced(5*time.Second, subject)
	require.Empty(t, subject.listFiles(".tmp"))
}

func TestS1LogNeedsManualRepairAtEachOperation(t *testing.T) {
	longtest.SkipIfShort(t)
	reference, _ := runLifecycle(t, 0, func(*storagetest.MemoryFS) {})
	require.True(t, reference.isSynced())
	for name, injectFault := range map[string]func(*storagetest.MemoryFS, int){
		"power loss":   (*storagetest.MemoryFS).CrashAtOperation,
		"single error": (*storagetest.MemoryFS).FailOperation,
	} {
		for operation := 1; operation <= reference.fs.GetUsage().OperationCount; operation++ {
			t.Run(fmt.Sprintf("%s at operation %d", name, operation), func(t *testing.T) {
				t.Parallel()
				subject, confirmedHeight := runLifecycle(t, uint64(operation), func(fs *storagetest.MemoryFS) { injectFault(fs, operation) })
				require.ErrorIs(t, subject.node.Err(), storagetest.ErrInjected)
				requireRecovery(t, subject, confirmedHeight)
			})
		}
	}
}

func TestLogNeedsManualRepairOnFullDisk(t *testing.T) {
	longtest.SkipIfShort(t)
	for capacity := 1; capacity < 200<<10; capacity += 13 << 10 {
		subject, confirmedHeight := runLifecycle(t, uint64(capacity), func(fs *storagetest.MemoryFS) { fs.SetCapacity(capacity) })
		require.ErrorIs(t, subject.node.Err(), storagetest.ErrDiskFull)
		requireRecovery(t, subject, confirmedHeight)
	}
}

func TestLogNeedsManualRepairAfterFileDamage(t *testing.T) {
	subject, _ := runLifecycle(t, 1, func(*storagetest.MemoryFS) {})
	n, backup := subject.network, subject.fs.Clone()
	random := n.world.Random()
	damages := []func(name string){
		func(name string) { require.NoError(t, subject.fs.Remove(name)) },
		func(name string) { subject.fs.FlipBit(name, random.IntN(512)) },
		func(name string) { subject.fs.FlipBit(name, random.IntN(1<<30)) },
		func(name string) {
			file, err := subject.fs.Open(name)
			require.NoError(t, err)
			size, err := file.Size()
			require.NoError(t, err)
			require.NoError(t, file.Truncate(random.Int64N(size)))
		},
	}
	for range 100 {
		subject.fs = backup.Clone()
		for _, name := range backup.ListFiles() {
			if random.IntN(2) == 0 {
				damages[random.IntN(len(damages))](name)
			}
		}
		subject.startService(n.root)
		subject.openChain()
		n.requireSynced(5*time.Second, subject)
	}
	require.Empty(t, n.world.GetHandlerErrors())
}

func TestDamageFoundWhileServingIsRepaired(t *testing.T) {
	for _, suffix := range []string{snapshotSuffix, ".log"} {
		t.Run(suffix, func(t *testing.T) {
			n := newTestNetwork(t, 1, 2, 1, 0)
			source, learner := n.validators[0], n.validators[1]
			source.lacksGenesis, learner.lacksGenesis = true, true
			n.runRounds(5)
			source.fs.FlipBit(source.listFiles(suffix)[0], 8*1000)
			learner.openChain()
			n.runRounds(5)
			require.False(t, learner.isSynced())

			source.restartChain()
			n.requireSynced(time.Second, source)
			n.runEpochs(1, 1, source)
			n.requireSynced(2*lagWindow, learner)
			require.Empty(t, n.world.GetHandlerErrors(), "damaged bytes were served")
		})
	}
}

func TestDataOfAnotherNetworkIsRefused(t *testing.T) {
	n := newTestNetwork(t, 1, 1, 1, 0)
	n.runRounds(1)
	fs := n.validators[0].fs
	files := fs.ListFiles()
	_, err := NewService(n.world.StartNode(0).NewLoop(), fs, 0, newTestLedger(t, 1).Config, nil)
	require.ErrorContains(t, err, "expected shard 0 of network")
	require.Equal(t, files, fs.ListFiles())
}

// Validator 0 never loses its disk, so one copy always exists.
func TestRandomFaultsEndInSync(t *testing.T) {
	longtest.SkipIfShort(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, seed, 6, 6, 0)
			random, backups := n.world.Random(), map[protocol.ValidatorID]*storagetest.MemoryFS{}
			n.world.SetBackgroundDelay(time.Duration(random.IntN(60)) * time.Millisecond)
			n.world.SetLinkHook(func(hosttest.Packet) hosttest.Link {
				return hosttest.Link{Jitter: 400 * time.Millisecond, LossPercent: 15, DuplicatePercent: 15}
			})
			for range 80 {
				target := n.validators[1+random.IntN(5)]
				switch random.IntN(8) {
				case 0:
					target.restartChain()
				case 1:
					target.fs = storagetest.NewMemoryFS()
					target.restartChain()
				case 2:
					backup := backups[target.id]
					backups[target.id] = target.fs.Clone()
					if backup != nil {
						target.fs = backup
						target.restartChain()
					}
				case 3:
					target.chain.Close()
					target.final = nil
					n.runRounds(random.IntN(3))
					target.openChain()
				case 4:
					n.stageBlock()
					n.startTerm()
				case 5:
					n.startEpoch(slices.Concat(n.validators[:1], n.validators[target.id:])...)
				}
				n.runRounds(random.IntN(4))
			}
			n.world.SetLinkHook(nil)
			n.requireSynced(3*lagWindow, n.validators...)
			require.Empty(t, n.world.GetHandlerErrors())
		})
	}
}
