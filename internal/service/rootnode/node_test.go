package rootnode

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/beacon"
	"github.com/salvora/salvora/protocol"
)

func (c *cluster) checkTransitions(v *testValidator) {
	c.t.Helper()
	// A validator that has caught up quickly holds its updates until its witnesses answer.
	c.waitUntil("the validator announces the current epoch", leaseDuration+testRound, func() bool {
		return !v.node.guard.GetLease().IsReturning && v.last.State.Epoch == c.head.Epoch
	})
	transitions, committee := v.node.GetTransitions(0, 1000), c.updates[0].State.Assignment.Root
	require.Len(c.t, transitions, int(c.head.Epoch))
	for _, transition := range transitions {
		require.NoError(c.t, transition.Verify(c.BLS, c.head.Network, committee))
		committee = &transition.Next
	}
}

func TestHeadersEnterTheNextProposalAcrossRunsAndEpochs(t *testing.T) {
	c := startCluster(t, 1)
	firstHeight := c.head.Height + 1
	c.runEpochs(6)
	link, headerCount := hosttest.DefaultLink(), 0
	for height := firstHeight + 1; height <= c.head.Height; height++ {
		for _, header := range c.updates[height].State.Recorded {
			arrivalTime := c.submitTimes[header.Hash()].Add(link.Delay + link.Jitter)
			require.LessOrEqual(t, c.updates[height-1].State.Timestamp, arrivalTime, "the block before height %d omits a header", height)
			headerCount++
		}
	}
	require.Greater(t, headerCount, int(c.head.Height-firstHeight))
	require.Less(t, c.head.Timestamp.Sub(c.updates[1].State.Timestamp), 7*testEpochDuration, "epochs wait for the readiness deadline")
	require.Empty(t, c.world.GetHandlerErrors())
	for _, v := range c.validators {
		c.checkTransitions(v)
	}
}

func TestS14SharesFollowTheFinalClosingBlock(t *testing.T) {
	c, shareCount := startCluster(t, 2), 0
	c.blockPackets(func(packet hosttest.Packet) bool {
		if packet.Kind == host.KindBaseBeacon {
			var share beacon.Share
			require.NoError(t, codec.Decode(packet.Payload, &share))
			if share.Epoch == 0 {
				return false // A key confirmation is no seed.
			}
			require.Equal(t, c.validators[packet.From].last.State.Epoch+1, share.Epoch)
			shareCount++
		}
		return false
	})
	c.runEpochs(3)
	require.Positive(t, shareCount)
}

func TestS14HeadersContinueWithoutASeed(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntil("the first beacon key", 5*time.Second, func() bool { return c.head.Beacon != nil })
	c.waitUntil("the first seed", time.Second, func() bool { return c.head.NextAssignment != nil })
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.Kind == host.KindBaseBeacon })
	c.world.RunFor(4 * testEpochDuration)
	require.Equal(t, protocol.Epoch(1), c.head.Epoch)
	require.False(t, c.head.IsStalled(0))
	c.world.SetLinkHook(nil)
	c.runEpochs(1)
}

func TestLostSubmissionOfASuccessorIsRepeated(t *testing.T) {
	c := startCluster(t, 4)
	record := c.head.Shards[0]
	c.crashValidators(c.validators[record.Term.Leader])
	c.world.RunFor(2 * time.Second)
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.Kind == kindSubmission })
	chain, successor := &rootchaintest.Chain{Network: c.Network, State: c.head}, c.validators[record.Successors[0].Leader]
	successor.node.Submit(&protocol.RootBody{Headers: []*protocol.CertifiedHeader{chain.Certify(chain.NewTakeoverHeader(0))}})
	c.world.SetLinkHook(nil)
	c.waitUntil("the takeover", 3*time.Second, func() bool { return c.head.Shards[0].Term.Number == record.Successors[0].Number })
}

func TestS6AllValidatorsRestartAfterPowerLoss(t *testing.T) {
	c := startCluster(t, 5)
	for range 8 {
		c.world.RunFor(time.Duration(c.world.Random().Int64N(int64(testEpochDuration))))
		c.crashValidators(c.validators...)
		c.startValidators(c.validators...)
		c.waitUntilSynced(5 * time.Second)
	}
	c.runEpochs(1) // Only one validator has the closing block now.
	c.crashValidators(c.validators...)
	c.startValidators(c.validators...)
	c.waitUntilSynced(5 * time.Second)
	require.Empty(t, c.world.GetHandlerErrors())
}

// The vote log of this small network is too short to lose a segment, so a restart would hide a missing fsync.
func TestS5FinalBlocksAreDurableBeforeTheirVotesArePruned(t *testing.T) {
	const maxUnsyncedBlocks = 9
	c := startCluster(t, 5)
	member := c.findValidator(true)
	c.waitUntil("the member is late in its first epoch", testEpochDuration, func() bool { return member.last.State.Height > maxUnsyncedBlocks+4 })
	require.Zero(t, member.last.State.Epoch, "a closing block has its own fsync")
	member.process.Crash()
	member.fs.Crash(nil)
	recovered, err := openStore(member.fs, schedule.NewGenesisState(c.Genesis), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.GreaterOrEqual(t, recovered.head.state.Height+maxUnsyncedBlocks, member.last.State.Height)
}

func TestLogNeedsNoManualRepair(t *testing.T) {
	flipBits := func(prefix string) func(current, _ *storagetest.MemoryFS) *storagetest.MemoryFS {
		return func(current, _ *storagetest.MemoryFS) *storagetest.MemoryFS {
			names := slices.DeleteFunc(current.ListFiles(), func(name string) bool { return !strings.HasPrefix(name, prefix) })
			require.NotEmpty(t, names)
			for _, name := range names {
				current.FlipBit(name, 3000)
			}
			return current
		}
	}
	disks := map[string]func(current, backup *storagetest.MemoryFS) *storagetest.MemoryFS{
		"empty disk":          func(_, _ *storagetest.MemoryFS) *storagetest.MemoryFS { return storagetest.NewMemoryFS() },
		"old disk":            func(_, backup *storagetest.MemoryFS) *storagetest.MemoryFS { return backup },
		"damaged blocks":      flipBits(blockDirectory),
		"damaged transitions": flipBits(transitionDirectory),
		"damaged checkpoint":  flipBits(checkpointFile),
	}
	for name, prepareDisk := range disks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 6)
			var backups []*storagetest.MemoryFS
			for _, v := range c.validators {
				backups = append(backups, v.fs.Clone())
			}
			c.runEpochs(4)
			affected := []*testValidator{c.findValidator(true), c.findValidator(false)}
			c.crashValidators(affected...)
			for _, v := range affected {
				v.fs = prepareDisk(v.fs, backups[v.id])
			}
			c.startValidators(affected...)
			c.waitUntilSynced(5 * time.Second)
			c.runEpochs(1)
			for _, v := range affected {
				c.checkTransitions(v)
			}
			require.Empty(t, c.world.GetHandlerErrors())
		})
	}
}

func TestDiskErrorStopsOnlyThatValidator(t *testing.T) {
	c := startCluster(t, 7)
	v := c.findValidator(false)
	v.fs.FailOperation(1)
	c.world.RunFor(time.Second)
	require.ErrorIs(t, v.process.Err(), storagetest.ErrInjected)
	c.startValidators(v)
	c.waitUntilSynced(3 * time.Second)
}

// runRandomFaults applies one fault at a time on a lossy network, then heals it and demands progress.
func runRandomFaults(t *testing.T, seed uint64) *cluster {
	c := startCluster(t, seed)
	random := c.world.Random()
	for range 8 {
		sides, isOneWay := 0, random.IntN(2) == 0
		v := c.validators[random.IntN(testValidatorCount)]
		repair := func() {}
		switch random.IntN(5) {
		case 0:
			sides = random.IntN(1 << testValidatorCount)
		case 1:
			v.process.Pause()
			repair = v.process.Resume
		case 2:
			c.crashValidators(c.validators...)
			c.startValidators(c.validators...)
		default:
			c.crashValidators(v)
			if random.IntN(2) == 0 {
				v.fs = storagetest.NewMemoryFS()
			}
			repair = func() { c.startValidators(v) }
		}
		c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			if from, to := sides>>packet.From&1, sides>>packet.To&1; from < to || (from > to && !isOneWay) {
				return hosttest.BlockedLink()
			}
			return hosttest.Link{Delay: 10 * time.Millisecond, Jitter: 80 * time.Millisecond, LossPercent: 3, DuplicatePercent: 3}
		})
		c.world.RunFor(time.Duration(random.Int64N(int64(2 * testEpochDuration))))
		repair()
		c.world.SetLinkHook(nil)
		c.waitUntilSynced(10 * time.Second)
	}
	require.Empty(t, c.world.GetHandlerErrors())
	return c
}

func TestRandomFaultsEndInOneChain(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed).runEpochs(1)
		})
	}
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	require.Equal(t, runRandomFaults(t, 100).world.GetTraceHash(), runRandomFaults(t, 100).world.GetTraceHash())
}

func TestPowerLossCostsAFollowerFewBlocks(t *testing.T) {
	t.Parallel()
	c, followers := startClusterWithOneEpoch(t)
	c.world.RunFor(4 * maxUnsyncedBlocks * testRound)
	for _, v := range followers {
		height := v.last.State.Height
		v.process.Crash()
		v.fs.Crash(nil)
		c.startValidators(v)
		require.Greater(t, v.node.store.head.state.Height+maxUnsyncedBlocks, height)
	}
}
