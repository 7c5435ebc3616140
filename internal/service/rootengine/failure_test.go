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

func TestL8AnySubsetRestartsWithHalfOutboundOnly(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{
			seed: seed, memberCount: 10 + 2*int(seed), spareCount: 2, epochBlocks: protocol.RootHeight(seed % 2 * 30), isHalfOutboundOnly: true,
		})
		for _, count := range []int{1, 3, c.memberCount / 2, len(c.validators)} {
			for _, index := range c.Random().Perm(len(c.validators))[:count] {
				c.validators[index].start()
			}
			c.requireProgress(20, 10*time.Second)
			for _, v := range c.validators {
				require.True(t, v.engine.IsCaughtUp(), "validator %d after %d restarts", v.id, count)
			}
		}
	})
}

func TestL3LeadersThatDieTogetherCostOneTimeout(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 16})
		c.runRandomTime(2 * time.Second)
		for _, leader := range []*testValidator{c.getLeader(0), c.getLeader(1), c.getLeader(2)} {
			leader.node.Crash()
		}
		height := c.getHeight()
		c.requireProgress(12, 5*time.Second)
		require.Less(t, c.getLongestGap(height), testTimeout+testInterval/2)
	})
}

func TestL3SecondSilentLeaderCostsLessAndAnHonestSuccessorKeepsItsRun(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		var gaps []time.Duration
		for _, silentCount := range []uint64{1, 2} {
			c := startCluster(t, clusterOptions{seed: seed, memberCount: 10})
			c.useWideAreaNetwork()
			c.requireProgress(2*protocol.RootRunLength, 3*runDuration)
			for offset := range silentCount {
				c.getLeader(1 + offset).dropMessages(func(message host.Message) bool { return message.Kind() == simplex.KindProposal })
			}
			successor, height := c.getLeader(1+silentCount), c.getHeight()
			c.requireProgress(2*protocol.RootRunLength+2, 3*runDuration)
			require.Equal(t, protocol.RootRunLength, c.countBlocksBy(successor, height))
			gaps = append(gaps, c.getLongestGap(height))
		}
		require.Less(t, gaps[1]-gaps[0], testTimeout/2+20*time.Millisecond) // Less than a timeout and two messages.
	})
}

func TestL3LeaderThatOmitsHeadersIsReplaced(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 10})
	leader := c.getLeader(1)
	leader.omitsHeaders = true
	require.True(t, c.RunUntil(func() bool { return leader.getSignedView(protocol.RootPropose) > 0 }, 2*runDuration))
	c.pendingHeader = &protocol.CertifiedHeader{Certificate: protocol.Certificate{Signers: protocol.NewBitmap(1)}}
	c.pendingTime = c.Elapsed() - testInterval // It just missed the previous leader's last block.
	require.True(t, c.RunUntil(func() bool { return c.pendingHeader == nil }, 600*time.Millisecond))
}

func TestL3EachFurtherLeaderThatOmitsHeadersKeepsOneBlock(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 10})
	leaders, height := []*testValidator{c.getLeader(1), c.getLeader(2), c.getLeader(3)}, c.getHeight()
	for _, leader := range leaders {
		leader.omitsHeaders = true
	}
	require.True(t, c.RunUntil(func() bool { return leaders[0].getSignedView(protocol.RootPropose) > 0 }, 2*runDuration))
	c.pendingHeader, c.pendingTime = new(protocol.CertifiedHeader), c.Elapsed()
	require.True(t, c.RunUntil(func() bool { return c.pendingHeader == nil }, runDuration))
	c.requireProgress(2, time.Second)
	require.Equal(t, []int{1, 1}, []int{c.countBlocksBy(leaders[1], height), c.countBlocksBy(leaders[2], height)})
}

func TestL3LateLeaderAfterALostRunIsNotReported(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 10})
	resigning, late, height := c.getLeader(1), c.getLeader(2), c.getHeight()
	c.hasHeaderStream, resigning.isPenalized = true, true
	late.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
		if message.Kind() != simplex.KindProposal {
			late.Host.Send(message, peers...)
			return
		}
		late.interceptSend = nil
		late.After(450*time.Millisecond, func() { late.Host.Send(message, peers...) })
	}
	c.requireProgress(2*protocol.RootRunLength+2, 3*runDuration)
	require.Equal(t, protocol.RootRunLength, c.countBlocksBy(late, height))
}

func TestL3LeaderThatHidesItsBlocksFromTheMonitorsIsStillReported(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 49})
	leader, height := c.getLeader(1), c.getHeight()
	leader.omitsHeaders = true
	c.isBlocked = func(packet hosttest.Packet) bool {
		return packet.From == leader.id && packet.Kind == simplex.KindProposal && c.validators[packet.To].engine.instance.omissions.isMonitor()
	}
	require.True(t, c.RunUntil(func() bool { return leader.getSignedView(protocol.RootPropose) > 0 }, 2*runDuration))
	c.pendingHeader, c.pendingTime = new(protocol.CertifiedHeader), c.Elapsed()
	require.True(t, c.RunUntil(func() bool { return c.pendingHeader == nil }, runDuration))
	require.LessOrEqual(t, c.countBlocksBy(leader, height), 4)
}

func TestL4SlowMachinesCauseNoOmissionReport(t *testing.T) {
	longtest.SkipIfShort(t)
	const delay = 450 * time.Millisecond
	for name, slowDown := range map[string]func(c *cluster, monitors []*testValidator){
		"paused monitors": func(c *cluster, monitors []*testValidator) {
			for _, v := range monitors {
				v.node.Pause()
				c.After(delay, v.node.Resume)
			}
		},
		"monitors that get the block after its notarization": func(c *cluster, monitors []*testValidator) {
			c.getLink = func(packet hosttest.Packet) hosttest.Link {
				if (packet.Kind == simplex.KindProposal || packet.Kind == simplex.KindBlockResponse) && slices.Contains(monitors, c.validators[packet.To]) {
					return hosttest.Link{Delay: delay}
				}
				return hosttest.DefaultLink()
			}
		},
		"a leader that is paused before it sends a block": func(c *cluster, _ []*testValidator) {
			leader := c.getLeader(0)
			leader.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
				if message.Kind() != simplex.KindProposal {
					leader.Host.Send(message, peers...)
					return
				}
				leader.interceptSend = nil
				leader.node.Pause()
				c.After(delay, func() {
					leader.node.Resume()
					leader.Host.Send(message, peers...)
				})
			}
		},
	} {
		for offset := time.Duration(0); offset < testInterval; offset += testInterval / 5 {
			c := startCluster(t, clusterOptions{memberCount: 28})
			c.hasHeaderStream = true
			c.RunFor(offset)
			slowDown(c, c.validators[4:12])
			c.RunFor(2 * time.Second)
			for _, v := range c.validators {
				require.Zero(t, c.GetTraffic(v.id, simplex.KindOmission).SentMessages, "%s, offset %v", name, offset)
			}
		}
	}
}

func TestL3EachMissingOmissionReportDoublesARun(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		firstRunOffset, senderCount uint64
		expectedBlockCount          int
	}{
		"a quarter of all":     {2, 4, protocol.RootRunLength},
		"two below the quorum": {2, 6, 4},
		"quorum":               {2, 8, 1},
		"other members":        {2 + MonitorCount, 9, protocol.RootRunLength},
	} {
		c := startCluster(t, clusterOptions{memberCount: 28})
		leader, height := c.getLeader(1), c.getHeight()
		for index := range test.senderCount {
			sender := c.getLeader(test.firstRunOffset + index)
			host.Repeat(sender, testInterval/5, func() {
				if i := sender.engine.instance; i.getLeader() == leader.id {
					sender.Send(&simplex.Omission{View: i.chain.GetView()}, c.getCommittee(0).Members...)
				}
			})
		}
		c.requireProgress(2*protocol.RootRunLength, 9*time.Second)
		require.Equal(t, test.expectedBlockCount, c.countBlocksBy(leader, height), name)
		require.Less(t, c.getLongestGap(height), testInterval*3/2, name)
	}
}

func TestL3RunWithoutFinalizationsEnds(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	leader := c.getLeader(0)
	for _, v := range c.validators[4:] {
		v.dropMessages(func(message host.Message) bool {
			if status, isStatus := message.(*simplex.Status); isStatus {
				status.Votes = slices.DeleteFunc(status.Votes, isFinalizeVote)
			}
			vote, isVote := message.(*simplex.Vote)
			return isVote && isFinalizeVote(vote)
		})
	}
	require.True(t, c.RunUntil(func() bool { return c.getLeader(0) != leader }, testTimeout+testInterval))
}

func isFinalizeVote(vote *simplex.Vote) bool { return vote.Statement.Kind == protocol.RootFinalize }

func TestL5SlowMinorityThatIsolatesItsSuccessorsGainsNothing(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 25})
		for _, index := range c.Random().Perm(18)[:8] {
			v := c.validators[index+index/3+1] // Two of any sampleCount leaders are honest.
			v.isFaulty = true
			v.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
				i, delay := v.engine.instance, time.Duration(0)
				if message.Kind() == simplex.KindProposal {
					delay = i.timeout.current * 47 / 100
				}
				if i.getLeader() == v.id {
					peers = slices.DeleteFunc(slices.Clone(peers), i.isSuccessor)
				}
				v.After(delay, func() { v.Host.Send(message, peers...) })
			}
		}
		honest := slices.DeleteFunc(slices.Clone(c.validators), func(v *testValidator) bool { return v.isFaulty })
		for range 200 {
			c.requireProgress(1, 3*time.Second)
			for _, v := range honest {
				require.Equal(t, testTimeout/2, v.engine.timeout.current, "validator %d measured %v", v.id, v.engine.timeout.durations)
			}
		}
		for _, proof := range c.chain[1:] {
			for view := proof.Header.ParentView + 1; view < proof.Header.View; view++ {
				require.True(t, c.validators[honest[0].engine.instance.chain.GetLeader(view.GetRun())].isFaulty, "view %d is nullified", view)
			}
		}
	})
}

func TestL5SlowProposalsOfAllLeadersRaiseTheTimeout(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 10})
	for _, id := range []int{1, 4, 7} {
		c.validators[id].node.Crash() // Skipping them takes no time.
	}
	c.getLink = func(packet hosttest.Packet) hosttest.Link {
		if packet.Kind == simplex.KindProposal {
			return hosttest.Link{Delay: 3 * testTimeout / 2}
		}
		return hosttest.DefaultLink()
	}
	c.requireProgress(20, time.Minute)
}

// Slow links raise the timeout to twice its minimum. The next leader keeps the pace for most of its run, and then stops.
func TestL3TimelyViewsEarnALeaderNoLongerTimeout(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 10})
	delay := testTimeout / 3
	c.getLink = func(hosttest.Packet) hosttest.Link { return hosttest.Link{Delay: delay} }
	c.requireProgress(9*protocol.RootRunLength, 30*runDuration)
	for leader := c.getLeader(0); c.getLeader(0) == leader; {
		c.requireProgress(1, runDuration)
	}
	delay = testInterval / 5
	c.requireProgress(11, runDuration)
	c.getLeader(0).dropMessages(func(message host.Message) bool { return message.Kind() == simplex.KindProposal })
	height := c.getHeight()
	c.requireProgress(3, 4*runDuration)
	require.Less(t, c.getLongestGap(height), 4*testTimeout)
}

func TestIdleBlocksCostOneFsync(t *testing.T) {
	const blockCount = 16
	c := startCluster(t, clusterOptions{memberCount: 10})
	c.isIdle = true
	c.requireProgress(2, time.Second)
	syncCount := c.validators[0].fs.GetUsage().SyncCount
	c.requireProgress(blockCount, (blockCount+1)*testInterval)
	require.Equal(t, blockCount, c.validators[0].fs.GetUsage().SyncCount-syncCount)
}
