package rootnode

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func (c *cluster) chargeBlock(v *testValidator) {
	if v.blockCost == 0 {
		return
	}
	v.busyUntil = max(v.busyUntil, c.world.Elapsed()) + v.blockCost
	v.process.Pause()
	c.world.After(v.busyUntil-c.world.Elapsed(), func() {
		if c.world.Elapsed() >= v.busyUntil {
			v.process.Resume()
		}
	})
}

// startSlowMachine returns a validator that a burst of work has made slow, and that then needs 40% of a round for each block.
func startSlowMachine(t *testing.T, isMember bool) (c *cluster, v *testValidator) {
	t.Parallel()
	parameters := protocol.DefaultParameters(testValidatorCount, 2, time.Hour)
	parameters.RootSize, parameters.FragmentSize, parameters.ShortEpochDuration = testRootSize, testFragmentSize, time.Hour
	c = startClusterOf(t, 1, rootchaintest.NewNetwork(1, testValidatorCount, parameters))
	v = c.findValidator(isMember)
	v.blockCost = parameters.RootInterval * 5 / 4
	c.waitUntil("the batches", time.Minute, func() bool { return v.last.IsSlow })
	v.blockCost = parameters.RootInterval * 2 / 5
	c.world.RunFor(10 * time.Second)
	return c, v
}

func TestSlowMachineFollowsInBatchesUntilItIsFast(t *testing.T) {
	for _, isMember := range []bool{false, true} {
		t.Run(strconv.FormatBool(isMember), func(t *testing.T) {
			c, v := startSlowMachine(t, isMember)
			round, pollCount := c.head.Parameters.RootInterval, 0
			c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
				require.False(t, packet.To == v.id && packet.Kind == kindBlockShare || packet.From == v.id && packet.Kind == simplex.KindVote)
				if packet.From == v.id && packet.Kind == kindSyncRequest {
					pollCount++
				}
				return hosttest.DefaultLink()
			})
			v.lags = nil
			c.world.RunFor(40 * batchRounds * round)
			require.True(t, v.last.IsSlow)
			require.LessOrEqual(t, pollCount, 41)
			require.Less(t, slices.Max(v.lags), staleBatchRounds*round)

			c.blockPackets(func(hosttest.Packet) bool { return false })
			v.blockCost = 0
			c.waitUntil("single blocks", 5*time.Second, func() bool { return !v.last.IsSlow })
			c.world.RunFor(5 * time.Second)
			require.Less(t, v.lags[len(v.lags)-1], round)
		})
	}
}

func TestSlowMemberVotesOnceTheQuorumNeedsIt(t *testing.T) {
	c, v := startSlowMachine(t, true)
	others := slices.DeleteFunc(slices.Clone(c.head.Assignment.Root.Members), func(id protocol.ValidatorID) bool { return id == v.id })
	for _, id := range others[:protocol.CountRootStallSeats(testRootSize)-1] {
		c.crashValidators(c.validators[id])
	}
	height := c.head.Height
	c.waitUntil("a block with the slow member's vote", 8*time.Second, func() bool { return c.head.Height > height+2 })
	c.world.RunFor(5 * time.Second)
	for range 100 {
		c.world.RunFor(c.head.Parameters.RootInterval)
		require.False(t, v.last.IsSlow)
	}
}

func TestFalseEmptyAnswersDoNotEndTheBatches(t *testing.T) {
	c, v := startSlowMachine(t, false)
	faulty := v.node.follower.lastSource[0]
	c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.From != v.id || packet.To != faulty || packet.Kind != kindSyncRequest {
			return hosttest.DefaultLink()
		}
		c.world.After(time.Millisecond, func() { c.world.SendMessage(faulty, v.id, &syncNotice{IsEmpty: true}) })
		return hosttest.BlockedLink()
	})
	for range 100 {
		c.world.RunFor(c.head.Parameters.RootInterval)
		require.True(t, v.node.follower.meter.isSlow)
		require.Less(t, c.head.Height-v.last.State.Height, protocol.RootHeight(staleBatchRounds))
	}
}
