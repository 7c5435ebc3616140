package rootengine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// withholdFinalizeVotes lets blocks be notarized but not finalized.
func (c *cluster) withholdFinalizeVotes() {
	for _, v := range c.validators {
		v.dropMessages(func(message host.Message) bool {
			vote, isVote := message.(*simplex.Vote)
			return message.Kind() == simplex.KindStatus || (isVote && vote.Statement.Kind == protocol.RootFinalize)
		})
	}
}

func (c *cluster) countMessages() (count int) {
	for _, v := range c.validators {
		count += c.GetTraffic(v.id).SentMessages
	}
	return count
}

func TestTrafficIsLinearAndPaced(t *testing.T) {
	longtest.SkipIfShort(t)
	const blockCount = 12
	// One proposal, and two votes and two certificates for each of three collectors. The next leader of a large root collects one more.
	for memberCount, messagesPerBlock := range map[int]int{4: 13, 25: 13, 150: 14} {
		c := startCluster(t, clusterOptions{memberCount: memberCount, headerCount: 10})
		c.requireProgress(2, time.Second)
		messageCount, syncCount, start := c.countMessages(), c.validators[0].fs.GetUsage().SyncCount, c.Elapsed()
		c.requireProgress(blockCount, (blockCount+1)*testInterval)
		require.Greater(t, c.Elapsed()-start, (blockCount-1)*testInterval)
		require.LessOrEqual(t, c.countMessages()-messageCount, memberCount*(messagesPerBlock*blockCount+successorCount*blockCount/protocol.RootRunLength)+forwarderCount*blockCount)
		require.LessOrEqual(t, c.validators[0].fs.GetUsage().SyncCount-syncCount, 2*blockCount+protocol.RootRunLength+2)
	}
}

func TestAbsentLeadersAreSkippedWithoutTimeout(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 16})
	for offset := range uint64(3) {
		c.getLeader(lookaheadRuns + 2 + offset).node.Crash()
	}
	height := c.getHeight()
	c.requireProgress(160, 42*time.Second)
	require.Less(t, c.getLongestGap(height), 2*testInterval)
}

func TestKilledLeaderCostsOneTimeout(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 7})
		c.runRandomTime(2 * time.Second)
		c.getLeader(seed % 2).node.Crash()
		height := c.getHeight()
		c.requireProgress(12, 5*time.Second)
		require.Less(t, c.getLongestGap(height), testTimeout/2+2*testInterval)
	})
}

func TestLeaderWhoseProcessEndsCostsNoTimeout(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 7})
		c.runRandomTime(2 * time.Second)
		leader, height := c.getLeader(0), c.getHeight()
		leader.node.Crash()
		c.After(100*time.Millisecond, func() { leader.hasClosedConnections = true })
		c.requireProgress(12, 4*time.Second)
		require.Less(t, c.getLongestGap(height), 2*testInterval)
	})
}

// At the start of an epoch, the relays can deliver a block before the handshake with its leader has ended.
func TestLeaderWithoutAnyConnectionKeepsItsRun(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	leader, height := c.getLeader(1), c.getHeight()
	leader.hasClosedConnections = true
	c.requireProgress(2*protocol.RootRunLength, 2*runDuration+time.Second)
	require.Equal(t, protocol.RootRunLength, c.countBlocksBy(leader, height))
}

func TestBackupCollectorsFinalizeForLeader(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	for _, v := range c.validators {
		v.dropMessages(func(message host.Message) bool {
			vote, isVote := message.(*simplex.Vote)
			return isVote && vote.Statement.Kind == protocol.RootFinalize
		})
	}
	c.requireProgress(20, 6*time.Second)
}

// requireBackoff allows 2 minutes for 10 blocks and a timeout of over 4 s.
func (c *cluster) requireBackoff() {
	deadline := c.Elapsed() + 2*time.Minute
	c.requireProgress(10, 2*time.Minute)
	require.True(c.t, c.RunUntil(func() bool { return c.validators[0].engine.timeout.current > 4*testTimeout }, deadline-c.Elapsed()))
}

// A first view takes over 900 ms, as on saturated hosts.
func TestL5RootSlowsDownWithinSecondsOfAnOverload(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 10})
		c.runRandomTime(runDuration)
		c.setLink(hosttest.Link{Delay: 300 * time.Millisecond, Jitter: 20 * time.Millisecond})
		c.RunFor(8 * time.Second)
		height := c.getHeight()
		c.requireProgress(40, 30*time.Second)
		for _, proof := range c.chain[height+4:] {
			require.Equal(t, proof.Header.ParentView+1, proof.Header.View)
		}
	})
}

func TestTimeoutBacksOffAndRecovers(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 7})
		c.setLink(hosttest.Link{Delay: 2 * time.Second, Jitter: time.Second})
		c.requireBackoff()
		c.healNetwork()
		deadline := c.Elapsed() + 15*time.Second
		c.requireProgress(30, 15*time.Second)
		require.Equal(t, testTimeout/2, c.validators[0].engine.timeout.current)
		c.requireProgress(3*protocol.RootRunLength-30, deadline-c.Elapsed())
		require.Equal(t, testTimeout/2, c.validators[0].engine.timeout.current)
	})
}

// The first views of two runs can be 32 blocks away, so this bound is in runs.
func TestTimeoutRecoversWithTheSecondTimelyRun(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 7})
		c.setLink(hosttest.Link{Delay: 2 * time.Second, Jitter: time.Second})
		c.requireBackoff()
		engine := c.validators[0].engine
		c.healNetwork()
		for range 2 { // A member that lacks a block can skip a first view.
			runEnd := simplex.GetRunEnd(engine.instance.pacemaker.view)
			require.True(t, c.RunUntil(func() bool {
				return engine.instance.pacemaker.view > runEnd && engine.instance.pacemaker.view%protocol.RootRunLength == 1
			}, 10*time.Second))
		}
		firstView := engine.instance.pacemaker.view
		require.True(t, c.RunUntil(func() bool { return engine.instance.pacemaker.view > firstView }, time.Second))
		require.Equal(t, testTimeout/2, engine.timeout.current, "samples: %v", engine.timeout.durations)
	})
}

func TestLostAtTheBoundaryEarlyMessagesCostNoRetry(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7, epochBlocks: 6})
	// The closing block's collector leads the next epoch, so its proposal overtakes the finalization.
	c.getLink = func(packet hosttest.Packet) hosttest.Link {
		if packet.Kind == simplex.KindCertificates {
			return hosttest.Link{Delay: 60 * time.Millisecond}
		}
		return hosttest.DefaultLink()
	}
	c.requireProgress(30, 10*time.Second)
	for index, proof := range c.chain {
		require.Less(t, c.finalTimes[index].Sub(proof.Header.Timestamp), testInterval, "height %d", index+1)
	}
}

func TestS5FillersFinalizeClosingBlock(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 4, epochBlocks: 5})
	c.withholdFinalizeVotes()
	c.RunFor(3 * time.Second)
	for _, v := range c.validators {
		v.interceptSend = nil
	}
	c.requireProgress(6, 3*time.Second)
	closing := c.chain[4]
	require.NotEmpty(t, closing.Descendants)
	for _, descendant := range closing.Descendants {
		require.Equal(t, protocol.RootFiller, descendant.Kind)
	}
	require.Equal(t, closing.Header.Hash(), c.chain[5].Header.Parent)
}

func TestClosingFinalizationAtFewMembersStrandsNobody(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 18, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 19, epochBlocks: 4})
		c.requireProgress(3-c.getHeight(), time.Second)
		leader := c.getLeader(0)
		leader.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
			if hasCertificate(message, protocol.RootFinalize) {
				defer leader.node.Crash()
				peers = peers[seed%18:]
			}
			leader.Host.Send(message, peers...)
		}
		c.requireProgress(2, 3*time.Second)
	})
}

func TestLaggingMemberCatchesUp(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 20 * time.Second} {
		c := startCluster(t, clusterOptions{memberCount: 7})
		c.isBlocked = func(packet hosttest.Packet) bool { return packet.To == 0 || packet.From == 0 }
		c.RunFor(outage)
		c.healNetwork()
		c.validators[1].node.Crash()
		c.validators[2].node.Crash()
		c.requireProgress(4, 5*time.Second)
	}
}

func TestGetUpcomingLeaders(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7, spareCount: 1})
	require.Equal(t, []protocol.ValidatorID{2, 3, 4}, c.validators[0].engine.GetUpcomingLeaders(3))
	require.Equal(t, []protocol.ValidatorID{2, 3, 4}, c.validators[7].engine.GetUpcomingLeaders(3))
	c.validators[3].node.Crash()
	require.True(t, c.RunUntil(func() bool {
		return slices.Equal([]protocol.ValidatorID{2, 4, 5}, c.validators[0].engine.GetUpcomingLeaders(3))
	}, 10*time.Second))
}

func TestL5NewMemberStartsWithTheTimeoutThatTheChainNeeds(t *testing.T) {
	for name, test := range map[string]struct {
		link     hosttest.Link
		isRaised bool
	}{
		"timely": {hosttest.DefaultLink(), false},
		"slow":   {hosttest.Link{Delay: 300 * time.Millisecond}, true},
	} {
		c := startCluster(t, clusterOptions{memberCount: 7, spareCount: 1, epochBlocks: sampleCount * protocol.RootRunLength})
		c.setLink(test.link)
		joiner := c.validators[7].engine
		require.False(t, joiner.instance.chain.IsMember)
		require.True(t, c.RunUntil(func() bool { return joiner.instance.chain.IsMember && joiner.instance.pacemaker.view > 0 }, 3*time.Minute))
		require.Equal(t, test.isRaised, joiner.timeout.current > 3*testTimeout/2, name)
		c.requireProgress(protocol.RootRunLength, time.Minute)
		require.Equal(t, test.isRaised, joiner.timeout.current > testTimeout/2, name)
	}
}
