package rootnode

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

// prepareMemorySnapshot returns a cluster at the time of its snapshots, and the lost chain that followed them. A seed repeats
// its run, so a second cluster produces that chain.
func prepareMemorySnapshot(t *testing.T, seed uint64, lostDuration time.Duration) (c, lost *cluster) {
	c, lost = startCluster(t, seed), startCluster(t, seed)
	for _, run := range []*cluster{c, lost} {
		run.runEpochs(1)
		run.world.RunFor(time.Second + time.Duration(seed)*testRound/3)
	}
	require.Equal(t, lost.world.GetTraceHash(), c.world.GetTraceHash())
	lost.world.RunFor(lostDuration)
	return c, lost
}

// deliverLostBlocks sends the final blocks of lost up to lastHeight from sender to recipients.
func (c *cluster) deliverLostBlocks(lost *cluster, lastHeight protocol.RootHeight, sender *testValidator, recipients ...*testValidator) {
	for _, v := range recipients {
		response := new(SyncResponse)
		for height := v.last.State.Height + 1; height <= lastHeight; height++ {
			response.Blocks = []*FinalBlock{{Proof: lost.updates[height].Proof, Body: lost.updates[height].Block.Body}}
			c.world.DeliverPacket(hosttest.Packet{From: sender.id, To: v.id, Kind: response.Kind(), Payload: codec.Encode(response)})
		}
	}
}

// adoptLostChain makes checkUpdate compare every update with the chain of lost.
func (c *cluster) adoptLostChain(lost *cluster) {
	c.updates, c.head = lost.updates, lost.head
}

// setHolderDelay delays each packet from or to holder.
func (c *cluster) setHolderDelay(holder *testValidator, delay time.Duration) {
	c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.From == holder.id || packet.To == holder.id {
			return hosttest.Link{Delay: delay}
		}
		return hosttest.DefaultLink()
	})
}

// The resumed processes see only their wall clocks jump, or both clocks. The holder answers after 5 s, and is in a later epoch.
func TestS6QuorumResumedFromMemoryContinuesTheChainOfOneHolder(t *testing.T) {
	t.Parallel()
	const gap = rootengine.MaxClockGap + time.Second
	for seed := range uint64(3) {
		for _, isMember := range []bool{false, true} {
			for _, clock := range []struct{ isMonotonicPaused, isStepHidden bool }{{false, false}, {true, false}, {true, true}} {
				t.Run(fmt.Sprintf("seed %d, member %t, %+v", seed, isMember, clock), func(t *testing.T) {
					t.Parallel()
					c, lost := prepareMemorySnapshot(t, seed, gap-time.Second)
					holder := c.findValidator(isMember)
					resumed := c.listOthers(holder)
					require.Greater(t, lost.head.Epoch, c.head.Epoch)
					c.adoptLostChain(lost)
					for _, v := range resumed {
						v.process.Pause()
					}
					c.blockPackets(func(hosttest.Packet) bool { return true })
					c.deliverLostBlocks(lost, lost.head.Height, resumed[0], holder)
					c.waitUntil("the holder has the lost chain", testRound, func() bool { return holder.node.store.head.state.Height == lost.head.Height })
					if !clock.isMonotonicPaused {
						c.world.RunFor(gap)
					}
					for _, v := range c.validators {
						if clock.isMonotonicPaused {
							v.process.SetClockOffset(gap)
							if clock.isStepHidden && v != holder { // As realtime.Clock does.
								v.hiddenClockStep = gap
								c.world.After(20*time.Second, func() { v.hiddenClockStep = 0 })
							}
						}
						v.process.Resume()
					}
					c.setHolderDelay(holder, 5*time.Second)
					c.world.RunFor(15 * time.Second)
					c.world.SetLinkHook(nil)
					c.waitUntilSynced(45 * time.Second)
				})
			}
		}
	}
}

// A faulty member replays the lost chain up to the next epoch, whose members include followers of the snapshots' epoch.
func TestS6ReplayToAQuorumResumedFromMemoryCannotSkipTheHeadPoll(t *testing.T) {
	t.Parallel()
	const gap = 2 * rootengine.MaxClockGap
	for seed := range uint64(3) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			c, lost := prepareMemorySnapshot(t, seed, 12*time.Second)
			holder, faulty := c.findValidator(false), c.findValidator(true)
			require.Greater(t, lost.updates[lost.head.Height-4].State.Epoch, c.head.Epoch)
			c.adoptLostChain(lost)
			for _, v := range c.validators {
				v.process.SetClockOffset(gap)
			}
			c.setHolderDelay(holder, 5*time.Second)
			c.deliverLostBlocks(lost, lost.head.Height, faulty, holder)
			c.deliverLostBlocks(lost, lost.head.Height-4, faulty, c.listOthers(holder)...)
			c.world.RunFor(15 * time.Second)
			c.world.SetLinkHook(nil)
			c.waitUntilSynced(45 * time.Second)
		})
	}
}

// One paused member skips at most two runs, and the root does not wait for it.
func TestMemberVotesAgainAfterAClockGap(t *testing.T) {
	t.Parallel()
	c, followers := startClusterWithOneEpoch(t)
	paused := []*testValidator{c.findValidator(true), followers[0]}
	for _, v := range paused {
		v.process.Pause()
	}
	c.world.RunFor(rootengine.MaxClockGap + time.Second)
	for _, v := range paused {
		v.process.Resume()
	}
	c.waitUntil("the member abstains", time.Second, func() bool { return !paused[0].node.engine.IsCaughtUp() })
	c.waitUntilSynced(2 * time.Second)
	c.waitUntil("both take part again", 3*protocol.RootRunLength*testRound, func() bool { return !paused[0].last.IsAbstaining && !paused[1].last.IsAbstaining })
	require.False(t, paused[0].node.HasLostVotes())
}

func TestLongRoundIsNoClockGap(t *testing.T) {
	t.Parallel()
	const validatorCount, round = 4, 2 * rootengine.MaxClockGap
	parameters := protocol.DefaultParameters(validatorCount, 1, time.Hour)
	parameters.RootInterval, parameters.RootTimeout, parameters.LeaderTimeout = round, 4*round, 8*round
	c := newCluster(t, 1, rootchaintest.NewNetwork(1, validatorCount, parameters))
	c.startValidators(c.validators...)
	c.waitUntilSynced(20 * round)
}
