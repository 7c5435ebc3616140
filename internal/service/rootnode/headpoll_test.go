package rootnode

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// revertAllButOneFollower stops the other validators, and reverts their disks by lag. The network is so large that
// no member asks the holder for blocks by chance.
func revertAllButOneFollower(t *testing.T, seed uint64, lag time.Duration) (c *cluster, holder *testValidator) {
	const validatorCount = 64
	parameters := protocol.DefaultParameters(validatorCount, 2, testEpochDuration)
	parameters.RootSize = 25
	c = startClusterOf(t, seed, rootchaintest.NewNetwork(seed, validatorCount, parameters))
	c.runEpochs(1)
	c.world.RunFor(1100 * time.Millisecond)
	holder = c.findValidator(false)
	revert := takeSnapshots(c.listOthers(holder))
	c.world.RunFor(lag)
	c.waitUntil("the holder has the head", time.Second, func() bool { return holder.last.State.Height == c.head.Height })
	revert()
	return c, holder
}

func runForSeedsAndLags(t *testing.T, run func(t *testing.T, seed uint64, lag time.Duration)) {
	for seed := range uint64(3) {
		for _, lag := range []time.Duration{2 * time.Second, 2 * testEpochDuration} {
			t.Run(fmt.Sprintf("seed %d, lag %s", seed, lag), func(t *testing.T) {
				t.Parallel()
				run(t, seed, lag)
			})
		}
	}
}

// A fifth of the root, which are all collectors, sends results without the holder.
func TestS6FaultyCollectorsCannotSkipTheHeadCheck(t *testing.T) {
	t.Parallel()
	runForSeedsAndLags(t, func(t *testing.T, seed uint64, lag time.Duration) {
		c, holder := revertAllButOneFollower(t, seed, lag)
		reverted := c.listOthers(holder)
		c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			if packet.From == holder.id && packet.Kind == restart.KindLeaseRenewal || // Its relays are faulty too.
				packet.To == holder.id && c.validators[packet.From].omitted != nil {
				return hosttest.BlockedLink()
			}
			if packet.From == holder.id || packet.To == holder.id {
				return hosttest.Link{Delay: 300 * time.Millisecond}
			}
			return hosttest.DefaultLink()
		})
		c.world.RunFor(5 * time.Second)
		c.startValidators(reverted...)
		for _, id := range restart.ListCollectors(reverted[0].node.store.opening.state)[:5] {
			c.validators[id].omitted = []protocol.ValidatorID{holder.id}
		}
		c.waitUntilSynced(30 * time.Second)
	})
}

// hideFromCollectors makes holder outbound-only. No collector can query it or waits for it, until that collector has its blocks.
func (c *cluster) hideFromCollectors(holder *testValidator) {
	c.world.SetOutboundOnly([]protocol.ValidatorID{holder.id})
	for _, v := range c.listOthers(holder) {
		v.omitted = []protocol.ValidatorID{holder.id}
	}
	c.blockPackets(func(packet hosttest.Packet) bool {
		return packet.To == holder.id && packet.Kind == restart.KindHeadQuery && c.validators[packet.From].node.store.head.state.Height < holder.last.State.Height
	})
}

// No collector can dial the holder, so only its own requests for blocks show its height.
func TestS6RevertedQuorumContinuesTheChainOfAnOutboundOnlyValidator(t *testing.T) {
	t.Parallel()
	runForSeedsAndLags(t, func(t *testing.T, seed uint64, lag time.Duration) {
		c, holder := revertAllButOneFollower(t, seed, lag)
		c.hideFromCollectors(holder)
		c.world.RunFor(5 * time.Second)
		c.startValidators(c.listOthers(holder)...)
		c.waitUntilSynced(30 * time.Second)
	})
}

func TestS6RevertedQuorumWaitsForAHolderWithASlowUplink(t *testing.T) {
	t.Parallel()
	runForSeedsAndLags(t, func(t *testing.T, seed uint64, lag time.Duration) {
		c, holder := revertAllButOneFollower(t, seed, lag)
		holder.interceptResponse = func(send func()) { c.world.After(6*time.Second, send) }
		c.world.RunFor(5 * time.Second)
		c.startValidators(c.listOthers(holder)...)
		c.waitUntilSynced(time.Minute)
	})
}

// The collector restarts in a running chain, and gets proofs but no blocks.
func TestLaggingCollectorStopsItsQueries(t *testing.T) {
	t.Parallel()
	c, _ := startClusterWithOneEpoch(t)
	collector := c.validators[restart.ListCollectors(c.validators[0].node.store.opening.state)[0]]
	c.crashValidators(collector)
	c.world.RunFor(3 * time.Second)
	c.blockPackets(func(packet hosttest.Packet) bool {
		return packet.To == collector.id && packet.Kind != kindProofResponse
	})
	c.startValidators(collector)
	c.world.RunFor(time.Second)
	queryCount := c.world.GetTraffic(collector.id, restart.KindHeadQuery).SentMessages
	c.world.RunFor(5 * time.Second)
	require.Equal(t, queryCount, c.world.GetTraffic(collector.id, restart.KindHeadQuery).SentMessages)
	c.world.SetLinkHook(nil)
	c.waitUntilSynced(10 * time.Second)
}

// startClusterWithAbsentCollector stops one of 10 root members, so every head poll lasts for restart.DialTimeout.
func startClusterWithAbsentCollector(t *testing.T, seed uint64) (*cluster, *testValidator) {
	const validatorCount = 10
	parameters := protocol.DefaultParameters(validatorCount, 1, time.Minute)
	parameters.RootSize = validatorCount
	c := startClusterOf(t, seed, rootchaintest.NewNetwork(seed, validatorCount, parameters))
	absent := c.validators[c.validators[0].node.engine.GetUpcomingLeaders(3)[2]]
	c.crashValidators(absent)
	c.world.RunFor(2*time.Second + time.Duration(c.world.Random().Int64N(int64(time.Second))))
	return c, absent
}

// The members start 50 ms apart, so the first poll of each collector lacks the nonces of the later ones.
func TestRestartWithAnAbsentMemberWaitsForOneHeadCheck(t *testing.T) {
	t.Parallel()
	const checkDuration = restart.DialTimeout + 2*testRound
	for seed := range uint64(10) {
		for _, restartedCount := range []int{5, 9} {
			t.Run(fmt.Sprintf("seed %d, %d restarted", seed, restartedCount), func(t *testing.T) {
				t.Parallel()
				c, absent := startClusterWithAbsentCollector(t, seed)
				restarted := c.listOthers(absent)[:restartedCount]
				c.crashValidators(restarted...)
				c.world.RunFor(4 * time.Second)
				for _, v := range restarted {
					c.world.RunFor(50 * time.Millisecond)
					c.startValidators(v)
				}
				startTime, startTimestamp := c.world.Elapsed(), c.world.Now()
				c.waitUntil("a new block is final", 30*time.Second, func() bool { return c.head.Timestamp > startTimestamp })
				haltDuration := c.world.Elapsed() - startTime
				require.GreaterOrEqual(t, haltDuration, restart.DialTimeout, "a holder of a later block gets the whole timeout")
				require.Less(t, haltDuration, checkDuration+5*testRound)
			})
		}
	}
}

// Every restart of a quorum waits for the dials of unregistered holders. The wait for an absent member overlaps with that.
func TestAbsentMemberAddsLittleToTheRestartOfAQuorum(t *testing.T) {
	t.Parallel()
	measureHalt := func(isAbsent bool) time.Duration {
		c, absent := startClusterWithAbsentCollector(t, 0)
		c.crashValidators(c.listOthers(absent)...)
		c.world.RunFor(4 * time.Second)
		if c.startValidators(c.listOthers(absent)...); !isAbsent {
			c.startValidators(absent)
		}
		startTime, startTimestamp := c.world.Elapsed(), c.world.Now()
		c.waitUntil("a new block is final", 30*time.Second, func() bool { return c.head.Timestamp > startTimestamp })
		return c.world.Elapsed() - startTime
	}
	require.Less(t, measureHalt(false), restart.DialTimeout+testRound)
	haltDuration := measureHalt(true)
	knownbug.Expect(t, "operator-9", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, haltDuration, 2*time.Second) },
		Bound: func(t testing.TB) { require.Less(t, haltDuration, restart.DialTimeout+3*testRound) },
	})
}

// The closing block becomes final after the restart, so the next root needs a root poll of its own, but no second head poll.
func TestRestartWithANotarizedClosingBlockWaitsForOneHeadCheck(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		parameters := protocol.DefaultParameters(testValidatorCount, 2, testEpochDuration)
		parameters.RootSize = testRootSize
		c := startClusterOf(t, seed, rootchaintest.NewNetwork(seed, testValidatorCount, parameters))
		c.blockPackets(func(packet hosttest.Packet) bool {
			proposal := new(simplex.Proposal)
			if packet.Kind == simplex.KindProposal && codec.Decode(packet.Payload, proposal) == nil && proposal.Block.Header.Kind == protocol.RootClosing {
				c.isFinalizationWithheld = true
			}
			return false
		})
		c.waitUntil("a closing block is proposed", 3*testEpochDuration, func() bool { return c.isFinalizationWithheld })
		c.world.RunFor(testRound)
		absent := c.findValidator(false)
		c.crashValidators(c.validators...)
		c.world.SetLinkHook(nil)
		c.world.RunFor(4 * time.Second)
		c.isFinalizationWithheld = false
		c.startValidators(c.listOthers(absent)...)
		startTime, startTimestamp := c.world.Elapsed(), c.world.Now()
		require.Zero(t, c.head.Epoch)
		c.waitUntil("a new block is final", 30*time.Second, func() bool { return c.head.Timestamp > startTimestamp })
		require.Less(t, c.world.Elapsed()-startTime, 2*restart.DialTimeout, "seed %d", seed)
	}
}

// A restarted member catches up before its abstention ends, so readiness must wait for both.
func TestRollingRestartWithAnAbsentMemberDoesNotHaltTheRoot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c, absent := startClusterWithAbsentCollector(t, seed)
		startHeight := c.head.Height
		for _, v := range c.listOthers(absent) {
			c.crashValidators(v)
			c.startValidators(v)
			c.waitUntil("the restarted validator is ready", 10*time.Second, func() bool { return v.last != nil && v.last.SyncedHeight != 0 && !v.last.IsAbstaining })
		}
		var longestHalt time.Duration
		for height := startHeight; height < c.head.Height; height++ {
			longestHalt = max(longestHalt, c.finalTimes[height+1]-c.finalTimes[height])
		}
		require.Less(t, longestHalt, 2*time.Second, "seed %d", seed)
	}
}

// A lookup through bootstrap_urls and the dial of an unregistered holder get this time, whatever the age of the head.
func TestS6RestartWaitsForTheDialTimeoutAlthoughEveryValidatorAnswers(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, 5 * time.Second, time.Minute} {
		c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 1, time.Hour)))
		c.world.RunFor(2 * time.Second)
		c.crashValidators(c.validators...)
		c.world.RunFor(downtime)
		c.startValidators(c.validators...)
		startTime, startTimestamp := c.world.Elapsed(), c.world.Now()
		c.waitUntil("a new block is final", 4*time.Second, func() bool { return c.head.Timestamp > startTimestamp })
		require.GreaterOrEqual(t, c.world.Elapsed()-startTime, 2*time.Second)
	}
}
