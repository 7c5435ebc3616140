package rootnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

// startClusterWithMemory is startClusterWithOneEpoch on machines whose memory outlives a process.
func startClusterWithMemory(t *testing.T, seed uint64) (c *cluster, followers []*testValidator) {
	const validatorCount = 20
	parameters := protocol.DefaultParameters(validatorCount, 2, time.Hour)
	parameters.RootSize = 10
	c = newCluster(t, seed, rootchaintest.NewNetwork(seed, validatorCount, parameters))
	for _, v := range c.validators {
		v.memory = storagetest.NewMemoryFS()
	}
	c.startValidators(c.validators...)
	c.waitUntilSynced(10 * time.Second)
	c.world.RunFor(2*time.Second + time.Duration(c.world.Random().Int64N(int64(4*time.Second))))
	return c, slices.DeleteFunc(c.listOthers(), func(v *testValidator) bool { return c.head.Assignment.Root.HasMember(v.id) })
}

// measureRestartBesideASilentFifth stops every process for 3 s, and returns the time until a new block is final. A fifth of
// the members and of the followers then accept connections and answer nothing, and one member stays down.
func measureRestartBesideASilentFifth(t *testing.T, seed uint64, losesPower bool) time.Duration {
	c, followers := startClusterWithMemory(t, seed)
	members := c.listOthers(followers...)
	for _, v := range c.validators {
		if v.process.Crash(); losesPower {
			c.crashValidators(v)
			v.memory = storagetest.NewMemoryFS()
		}
	}
	c.world.RunFor(3 * time.Second)
	c.startValidators(c.listOthers(members[2])...)
	for _, v := range slices.Concat(members[:2], followers[:2]) {
		v.process.Pause()
	}
	startTime, startTimestamp := c.world.Elapsed(), c.world.Now()
	c.waitUntil("a new block is final", 40*time.Second, func() bool { return c.head.Timestamp > startTimestamp })
	return c.world.Elapsed() - startTime
}

func TestSilentFifthDoesNotDelayARestartOfAllProcesses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		duration := measureRestartBesideASilentFifth(t, seed, false)
		require.Less(t, duration, 2*time.Second, "seed %d", seed)
	}
}

// Each machine has the same inputs as after a revert beside paused holders (journal/proof-of-continuity.md).
func TestSilentFifthDelaysARestartAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	duration := measureRestartBesideASilentFifth(t, 0, true)
	require.Less(t, duration, restart.AnswerTimeout+5*time.Second)
	knownbug.Expect(t, "K30", func(t testing.TB) { require.Less(t, duration, 10*time.Second) })
}

// Either the memory outlives a revert of the disks, or a snapshot of stopped processes includes it and the clocks are set.
func TestS6MemoryConfirmsNoRevertedMember(t *testing.T) {
	t.Parallel()
	for _, revertsMemory := range []bool{false, true} {
		for _, lostDuration := range []time.Duration{2 * testRound, 3 * time.Second} {
			t.Run(fmt.Sprintf("memory reverted %t, %s lost", revertsMemory, lostDuration), func(t *testing.T) {
				t.Parallel()
				c, followers := startClusterWithMemory(t, 1)
				holder, memories := followers[0], map[*testValidator]storage.FS{}
				reverted := c.listOthers(holder)
				revert := takeSnapshots(reverted)
				for _, v := range reverted {
					memories[v] = v.memory.(*storagetest.MemoryFS).Clone()
				}
				c.world.RunFor(lostDuration)
				c.waitUntilHoldersHaveHead([]*testValidator{holder})
				revert()
				holder.process.Pause()
				if c.world.RunFor(time.Second); revertsMemory {
					c.world.RunFor(rootengine.MaxClockGap - time.Second)
					for _, v := range reverted {
						v.memory = memories[v]
					}
				}
				c.startValidators(reverted...)
				c.requireHalt(reverted)
				holder.process.Resume()
				c.waitUntilSynced(30 * time.Second)
			})
		}
	}
}
