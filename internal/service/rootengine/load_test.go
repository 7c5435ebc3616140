package rootengine

import (
	"maps"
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

const largeRootSize = maxSmallRootSeats + 2

// countSkippedViews counts the views without a block among the blocks above height.
func (c *cluster) countSkippedViews(height protocol.RootHeight) (count int) {
	for _, proof := range c.chain[height:] {
		count += int(proof.Header.View - proof.Header.ParentView - 1)
	}
	return count
}

func TestL5BusyQuorumCostsNoView(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 10})
	c.getLink = func(packet hosttest.Packet) hosttest.Link {
		if packet.Kind == simplex.KindVote {
			return hosttest.Link{Delay: 420 * time.Millisecond}
		}
		return hosttest.Link{Delay: 5 * time.Millisecond} // In order, as on a connection.
	}
	height := c.getHeight()
	c.requireProgress(16, 10*time.Second)
	require.Zero(t, c.countSkippedViews(height))
}

func TestLargeRootSparesItsLeaderAndSharesTheCollectionOfVotes(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t, clusterOptions{memberCount: largeRootSize})
	voteCounts := map[protocol.ValidatorID]int{}
	c.isBlocked = func(packet hosttest.Packet) bool {
		if packet.Kind == simplex.KindVote {
			voteCounts[packet.To]++
		}
		return false
	}
	for range 3 {
		clear(voteCounts)
		leader := c.getLeader(0)
		require.True(t, c.RunUntil(func() bool { return c.getLeader(0) != leader }, runDuration+testInterval))
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(voteCounts))), (protocol.RootRunLength/2+1)*largeRootSize)
		require.Less(t, voteCounts[leader.id], largeRootSize) // Late votes for its predecessor's last block.
	}
}

func TestL3LargeRootSurvivesAPairOfSilentCollectors(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, runOffsets := range [][2]uint64{{2, 3}, {4, 5}, {3, 6}, {5, 8}, {6, 9}} {
		c := startCluster(t, clusterOptions{memberCount: largeRootSize})
		first, second, height := c.getLeader(runOffsets[0]), c.getLeader(runOffsets[1]), c.getHeight()
		c.isBlocked = func(packet hosttest.Packet) bool {
			v := c.validators[packet.To]
			return packet.Kind == simplex.KindVote && (v == first || v == second) && v.engine.instance.getLeader() != v.id
		}
		c.requireProgress(4*protocol.RootRunLength, 4*runDuration+time.Second)
		require.Zero(t, c.countSkippedViews(height))
		require.Less(t, c.getLongestGap(height), testInterval*5/2) // One missing finalization, and the delay of a backup.
	}
}

func TestL4LeaderOfALargeRootCannotIsolateItsSuccessors(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t, clusterOptions{memberCount: largeRootSize})
	leader, height := c.getLeader(1), c.getHeight()
	c.isBlocked = func(packet hosttest.Packet) bool {
		i := leader.engine.instance
		return packet.From == leader.id && i.getLeader() == leader.id && i.isSuccessor(packet.To)
	}
	c.requireProgress(3*protocol.RootRunLength, 3*runDuration+time.Second)
	require.Zero(t, c.countSkippedViews(height))
}

func TestL4FaultyCollectorsCostNoView(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, informsLeader := range map[string]bool{"silent": false, "informing only the leader": true} {
		c := startCluster(t, clusterOptions{memberCount: largeRootSize})
		leader, height := c.getLeader(0), c.getHeight()
		for _, v := range c.validators {
			v.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
				certificates, isCertificates := message.(*simplex.Certificates)
				switch {
				case v == leader || !isCertificates || len(certificates.Certificates) != 1 || certificates.Certificates[0].Kind != protocol.RootNotarize:
					v.Host.Send(message, peers...)
				case informsLeader:
					v.Host.Send(message, leader.id)
				}
			}
		}
		c.requireProgress(12, 4*time.Second)
		require.Zero(t, c.countSkippedViews(height), name)
	}
}

// The network was slow when the member stopped voting, so its timeout was many times the others' present one. The root is
// large enough that the member collects no votes, by which it would learn that a third has timed out.
func TestMemberThatVotesAgainEndsASilentLeadersRunInTime(t *testing.T) {
	const memberCount, silentCount = 61, 20
	c := startCluster(t, clusterOptions{memberCount: memberCount})
	c.setLink(hosttest.Link{Delay: 3 * time.Second})
	member := c.validators[0]
	require.True(t, c.RunUntil(func() bool { return member.engine.timeout.current > 8*time.Second }, 3*time.Minute))
	member.engine.SetPassive(true)
	c.setLink(hosttest.DefaultLink())
	c.RunFor(30 * time.Second)
	active := c.validators[1].engine.instance
	leader := c.validators[active.getLeader()]
	isSilent := func(id protocol.ValidatorID) bool { return id == leader.id || id > memberCount-silentCount }
	c.isBlocked = func(packet hosttest.Packet) bool { return isSilent(packet.From) || isSilent(packet.To) }
	c.RunFor(2 * time.Second)
	member.height = c.getHeight()
	member.reportHeight()
	member.engine.SetPassive(false)
	height := c.getHeight()
	require.True(t, c.RunUntil(func() bool { return c.getHeight() > height+2 }, 4*time.Second))
}

// Each wait for the leader lengthens a view, and the slowest views set the timeout. So a wait that followed the timeout would grow.
func TestL5AbsentCollectorsCostAViewOneRoundInEveryRun(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t, clusterOptions{memberCount: largeRootSize})
	c.setLink(hosttest.Link{Delay: 50 * time.Millisecond})
	for _, v := range c.validators {
		v.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
			if vote, isVote := message.(*simplex.Vote); isVote && vote.Statement.Kind == protocol.RootNotarize && vote.Statement.View%protocol.RootRunLength == 8 {
				peers = slices.DeleteFunc(slices.Clone(peers), func(id protocol.ValidatorID) bool { return id != v.engine.instance.getLeader() })
			}
			v.Host.Send(message, peers...)
		}
	}
	const runCount = sampleCount
	c.requireProgress(runCount*protocol.RootRunLength, 2*runCount*runDuration)
	height := c.getHeight()
	c.requireProgress(protocol.RootRunLength, 2*runDuration)
	require.Zero(t, c.countSkippedViews(height))
	require.LessOrEqual(t, c.getLongestGap(height), 2*testInterval+time.Millisecond)
}

// In a large root a successor collects nothing, so its heartbeat is its only message to most members.
func TestL4SuccessorThatSkipsAViewKeepsItsRun(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t, clusterOptions{memberCount: largeRootSize})
	leader, successor, height := c.getLeader(0), c.getLeader(1), c.getHeight()
	runEnd := simplex.GetRunEnd(leader.engine.instance.chain.GetView())
	require.True(t, c.RunUntil(func() bool { return successor.getSignedView(protocol.RootNotarize) == runEnd-2 }, runDuration))
	c.isBlocked = func(packet hosttest.Packet) bool {
		return packet.To == successor.id && leader.engine.instance.chain.GetView() < runEnd
	}
	c.requireProgress(6, runDuration)
	require.Positive(t, c.countBlocksBy(successor, height))
}
