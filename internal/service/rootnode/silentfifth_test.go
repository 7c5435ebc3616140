package rootnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

// startClusterWithRootOf10 is startClusterWithOneEpoch with a root that tolerates a silent fifth and an absent member.
func startClusterWithRootOf10(t *testing.T, seed uint64, validatorCount int) (c *cluster, followers []*testValidator) {
	parameters := protocol.DefaultParameters(validatorCount, 2, time.Hour)
	parameters.RootSize = 10
	c = newCluster(t, seed, rootchaintest.NewNetwork(seed, validatorCount, parameters))
	c.startValidators(c.validators...)
	c.waitUntilSynced(10 * time.Second)
	c.world.RunFor(2*time.Second + time.Duration(c.world.Random().Int64N(int64(4*time.Second))))
	return c, slices.DeleteFunc(c.listOthers(), func(v *testValidator) bool { return c.head.Assignment.Root.HasMember(v.id) })
}

// measureRestartBesideASilentFifth cuts the power for 8 s, and returns the time from the start until a new block is final.
// A fifth of the members and of the followers then accept connections and answer nothing, and one member stays down.
func measureRestartBesideASilentFifth(t *testing.T, validatorCount int) time.Duration {
	c, followers := startClusterWithRootOf10(t, 0, validatorCount)
	members := c.listOthers(followers...)
	c.crashValidators(c.validators...)
	c.world.RunFor(8 * time.Second)
	c.startValidators(c.listOthers(members[2])...)
	for _, v := range slices.Concat(members[:2], followers[:len(followers)/5]) {
		v.process.Pause()
	}
	startTime, startTimestamp := c.world.Elapsed(), c.world.Now()
	c.waitUntil("a new block is final", 40*time.Second, func() bool { return c.head.Timestamp > startTimestamp })
	return c.world.Elapsed() - startTime
}

// Each machine has the same inputs as after a revert beside paused holders (journal/decisions/answer-timeout.md).
func TestSilentFifthDelaysTheRestartOfASmallNetwork(t *testing.T) {
	t.Parallel()
	duration := measureRestartBesideASilentFifth(t, 20)
	knownbug.Expect(t, "K30", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, duration, 10*time.Second) },
		Bound: func(t testing.TB) { require.Less(t, duration, restart.AnswerTimeout+5*time.Second) },
	})
}

// The root needs the member that starts last.
func TestMembersOfASmallRootShareTheWaitForASilentValidator(t *testing.T) {
	t.Parallel()
	c, followers := startClusterWithRootOf10(t, 0, 20)
	members := c.listOthers(followers...)
	c.crashValidators(c.validators...)
	c.startValidators(c.listOthers(members[1:4]...)...)
	members[0].process.Pause()
	c.world.RunFor(restart.AnswerTimeout + 5*time.Second)
	c.startValidators(members[1])
	startTimestamp := c.world.Now()
	c.waitUntil("a new block is final", 5*time.Second, func() bool { return c.head.Timestamp > startTimestamp })
}

const largeValidatorCount = 320

func TestSilentFifthDelaysTheRestartOfALargeNetworkByOneAnswerTimeout(t *testing.T) {
	t.Parallel()
	duration := measureRestartBesideASilentFifth(t, largeValidatorCount)
	t.Log("the root has resumed after", duration)
	require.Less(t, duration, restart.AnswerTimeout+5*time.Second)
}

func TestS6LargeNetworkWaitsForAPausedHolderAfterABriefHalt(t *testing.T) {
	t.Parallel()
	c, followers := startClusterWithRootOf10(t, 1, largeValidatorCount)
	holder := followers[0]
	reverted := c.revertAllButHolders(holder)
	holder.process.Pause()
	c.startValidators(reverted...)
	c.world.RunFor(restart.AnswerTimeout)
	holder.process.Resume()
	c.waitUntilSynced(30 * time.Second)
}

// The disks lose two rounds or 3 s, and the processes start 1 s or 10 s after their stop.
func TestS6BriefRevertWaitsForAPausedHolder(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{time.Second, rootengine.MaxClockGap} {
		for _, lostDuration := range []time.Duration{2 * testRound, 3 * time.Second} {
			t.Run(fmt.Sprintf("down for %s, %s lost", downtime, lostDuration), func(t *testing.T) {
				t.Parallel()
				c, followers := startClusterWithRootOf10(t, 1, 20)
				holder := followers[0]
				reverted := c.listOthers(holder)
				revert := takeSnapshots(reverted)
				c.world.RunFor(lostDuration)
				c.waitUntilHoldersHaveHead([]*testValidator{holder})
				revert()
				holder.process.Pause()
				c.world.RunFor(downtime)
				c.startValidators(reverted...)
				c.requireHalt(reverted)
				holder.process.Resume()
				c.waitUntilSynced(30 * time.Second)
			})
		}
	}
}

// The quorum runs on other machines with block-level copies of its disks, and then returns to the originals.
func TestS6QuickFailoverAndReturnWaitsForAPausedHolder(t *testing.T) {
	t.Parallel()
	c, followers := startClusterWithRootOf10(t, 1, 20)
	holder := followers[0]
	moved := c.listOthers(holder)
	returnToOriginals, height := takeSnapshots(moved), c.head.Height
	for _, v := range moved {
		v.process.Crash()
	}
	c.startValidators(moved...)
	c.waitUntil("the copies finalize blocks", 6*time.Second, func() bool { return c.head.Height > height+4 })
	c.waitUntilHoldersHaveHead([]*testValidator{holder})
	returnToOriginals()
	holder.process.Pause()
	c.world.RunFor(time.Second)
	c.startValidators(moved...)
	c.requireHalt(moved)
	holder.process.Resume()
	c.waitUntilSynced(30 * time.Second)
}
