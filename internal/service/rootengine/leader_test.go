package rootengine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// countBlocksBy returns the number of final blocks above height that leader proposed in the only epoch.
func (c *cluster) countBlocksBy(leader *testValidator, height protocol.RootHeight) (count int) {
	for _, proof := range c.chain[height:] {
		if leader.engine.instance.chain.GetLeader(proof.Header.View.GetRun()) == leader.id {
			count++
		}
	}
	return count
}

func TestEachRoundHasOneBlockAcrossLeadersAndEpochs(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7, epochBlocks: 10})
	c.setLink(hosttest.Link{Delay: 20 * time.Millisecond, Jitter: 20 * time.Millisecond})
	c.requireProgress(60, 16*time.Second)
	for index, proof := range c.chain[3:] {
		require.InDelta(t, time.Duration(index)*testInterval, proof.Header.Timestamp.Sub(c.chain[3].Header.Timestamp), float64(time.Millisecond))
	}
}

func TestEachProposalIsAnnouncedToItsLeader(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	for range 2 * protocol.RootRunLength {
		c.RunFor(testInterval - (c.Elapsed()+testInterval/2)%testInterval)
		announced := slices.DeleteFunc(slices.Clone(c.validators), func(v *testValidator) bool {
			_, isFound := v.engine.FindProposalTime()
			return !isFound
		})
		require.Contains(t, announced, c.getLeader(0))
		proposalTime, _ := c.getLeader(0).engine.FindProposalTime()
		require.InDelta(t, testInterval/2, proposalTime-c.getLeader(0).Elapsed(), float64(time.Millisecond))
		if view := c.validators[0].engine.instance.chain.GetView(); view == simplex.GetRunEnd(view) {
			require.ElementsMatch(t, []*testValidator{c.getLeader(0), c.getLeader(1)}, announced)
		} else {
			require.Len(t, announced, 1)
		}
	}
}

func TestProposalThatWaitsForANotarizationIsAnnouncedForItsArrival(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	c.getLink = func(packet hosttest.Packet) hosttest.Link {
		if packet.Kind == simplex.KindProposal {
			return hosttest.Link{Delay: 440 * time.Millisecond}
		}
		return hosttest.Link{Delay: 100 * time.Millisecond}
	}
	leader := c.getLeader(0)
	c.requireProgress(4, 3*time.Second)
	for range 4 {
		view := leader.getSignedView(protocol.RootPropose)
		var estimate time.Duration
		require.True(t, c.RunUntil(func() bool {
			if leader.getSignedView(protocol.RootPropose) > view {
				return true
			}
			estimate, _ = leader.engine.FindProposalTime()
			return false
		}, time.Second))
		require.InDelta(t, leader.Elapsed(), estimate, float64(time.Millisecond))
	}
}

func TestLeaderThatFailsAfterItsHeartbeatIsSkipped(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 16})
	c.getLeader(3).node.Crash()
	height := c.getHeight()
	c.requireProgress(5*protocol.RootRunLength, 5*runDuration+time.Second)
	require.Less(t, c.getLongestGap(height), 2*testInterval)
}

func TestPenalizedLeaderIsSkippedWithoutTimeout(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7, spareCount: 1})
	leader, height := c.getLeader(1), c.getHeight()
	leader.isPenalized = true
	require.NotContains(t, c.validators[7].engine.GetUpcomingLeaders(3), leader.id)
	c.requireProgress(20, 6*time.Second)
	require.Less(t, c.getLongestGap(height), 2*testInterval)
	require.Zero(t, c.countBlocksBy(leader, height))
}

func TestLeaderThatProposesJustBeforeTheTimeoutLosesItsRun(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	leader, height := c.getLeader(1), c.getHeight()
	leader.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
		if message.Kind() != simplex.KindProposal {
			leader.Host.Send(message, peers...)
			return
		}
		leader.After(testTimeout*85/100-testInterval, func() { leader.Host.Send(message, peers...) })
	}
	c.requireProgress(24, 9*time.Second)
	require.Zero(t, c.countBlocksBy(leader, height))
	require.Equal(t, testTimeout/2, c.validators[0].engine.timeout.current)
}

func TestOverloadedMemberVotesOnlyWhenTheQuorumNeedsIt(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 4})
	v := c.validators[3]
	v.engine.instance.config.IsAmongSlowest = true
	require.True(t, c.RunUntil(v.engine.IsCaughtUp, time.Second))
	for range sampleCount {
		v.engine.overload.recordVote(testInterval, v.Elapsed())
	}
	host.Repeat(v, testInterval/2, func() { v.ReportLag(0) })
	sentCount := c.GetTraffic(v.id).SentMessages
	c.requireProgress(20, 7*time.Second)
	require.Equal(t, sentCount, c.GetTraffic(v.id).SentMessages)

	c.validators[1].node.Crash()
	c.requireProgress(2, 4*time.Second)
}

func TestViewsLongerThanARoundDelayNoProposalOfTheRun(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 10})
	c.getLink = func(packet hosttest.Packet) hosttest.Link {
		if packet.Kind == simplex.KindProposal && packet.To%2 == 0 {
			return hosttest.Link{Delay: testInterval * 6 / 5}
		}
		return hosttest.DefaultLink()
	}
	c.requireProgress(24, 7*time.Second)
	for _, proof := range c.chain[4:] {
		if header := proof.Header; header.View%protocol.RootRunLength != 1 {
			require.LessOrEqual(t, header.Timestamp.Sub(hosttest.StartTime)%testInterval, time.Millisecond, "view %d", header.View)
		}
	}
}
