package rootengine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// A nonce bounds the votes of another process only if it is drawn after that process has stopped.
func TestS6SuspendedMemberDiscardsItsNonce(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	c.requireProgress(4, 6*time.Second)
	v, nonces := c.validators[0], map[protocol.Hash]bool{}
	v.dropMessages(func(message host.Message) bool {
		query, isQuery := message.(*simplex.Query)
		if isQuery {
			nonces[query.Nonce] = true
		}
		return isQuery
	})
	v.start()
	c.RunFor(2 * time.Second)
	require.Len(t, nonces, 1)
	v.isSuspended = true
	c.RunFor(time.Second)
	v.isSuspended = false
	c.RunFor(2 * time.Second)
	require.Len(t, nonces, 2)
}

func TestS6MembersThatProgressDoNotAttestToBeingBlocked(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	c.requireProgress(12, 6*time.Second)
	restarted := c.validators[0]
	c.isBlocked = func(packet hosttest.Packet) bool {
		if vote := new(simplex.PollVote); packet.Kind == vote.Kind() && packet.From != restarted.id {
			require.NoError(t, codec.Decode(packet.Payload, vote))
			require.False(t, vote.IsBlocked)
		}
		return false
	}
	restarted.headPollDuration = time.Hour
	restarted.start()
	require.True(t, c.RunUntil(func() bool { return restarted.engine.IsCaughtUp() }, 5*time.Second))
}

// The faulty fifth keeps the views advancing and signs no poll, so each result needs a vote of the restarted fifth.
func TestS6RestartedFifthCatchesUpWhileAFifthSignsNoPoll(t *testing.T) {
	for seed := range uint64(5) {
		for _, isOnlyNullifying := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed %d, only nullify votes %t", seed, isOnlyNullifying), func(t *testing.T) {
				c := startCluster(t, clusterOptions{seed: seed, memberCount: 10})
				for _, v := range c.validators[8:] {
					v.isFaulty = true
					v.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
						// A Status carries the nullify votes.
						if kind := message.Kind(); kind != simplex.KindPollVote && (kind != simplex.KindVote || !isOnlyNullifying) {
							v.Host.Send(message, peers...)
						}
					}
				}
				restarted := c.validators[:2]
				for _, v := range restarted {
					v.headPollDuration = 2 * time.Second
					v.start()
				}
				require.True(t, c.RunUntil(func() bool {
					return !slices.ContainsFunc(restarted, func(v *testValidator) bool { return !v.engine.IsCaughtUp() })
				}, 10*time.Second))
			})
		}
	}
}

// startClusterWithFillers stops a fifth before the closing block, while another fifth signs no poll and no finalize vote.
// That one helps to notarize a filler only minInterval after the previous notarization.
func startClusterWithFillers(t *testing.T, minInterval time.Duration) *cluster {
	return startClusterWithoutFinality(t, minInterval, clusterOptions{memberCount: 10, epochBlocks: 8})
}

// startClusterWithoutFinality applies the faults of startClusterWithFillers before height 8.
func startClusterWithoutFinality(t *testing.T, minInterval time.Duration, options clusterOptions) *cluster {
	const haltHeight = 8
	c := startCluster(t, options)
	require.True(t, c.RunUntil(func() bool { return c.getHeight() >= haltHeight-2 }, 5*time.Second))
	for _, v := range c.validators[8:] {
		v.isFaulty = true
		v.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
			i := v.engine.instance
			isEarly := i.chain.GetNotarizedHeader().Kind == protocol.RootFiller && i.loop.Elapsed()-i.pacemaker.notarizationTime < minInterval
			isWithheld := func(vote *simplex.Vote) bool {
				return vote.Statement.Kind == protocol.RootFinalize || vote.Statement.Kind == protocol.RootNotarize && isEarly
			}
			switch m := message.(type) {
			case *simplex.PollVote:
				return
			case *simplex.Proposal:
				if isEarly {
					return
				}
			case *simplex.Status:
				m.Votes = slices.DeleteFunc(m.Votes, isWithheld)
			case *simplex.Vote:
				if isWithheld(m) {
					return
				}
			}
			v.Host.Send(message, peers...)
		}
	}
	for _, v := range c.validators[:2] {
		v.node.Crash()
		v.headPollDuration = 2 * time.Second
	}
	c.RunFor(4 * time.Second)
	require.Less(t, c.getHeight(), protocol.RootHeight(haltHeight))
	return c
}

// Fillers have no current timestamps.
func TestS6RestartedFifthCatchesUpWhileOnlyFillersAreNotarized(t *testing.T) {
	c := startClusterWithFillers(t, 0)
	c.startStopped()
	c.requireProgress(4, 15*time.Second)
}

func TestFillersFollowTheRounds(t *testing.T) {
	const duration = 20 * time.Second
	c := startClusterWithFillers(t, 0)
	chain := c.validators[2].engine.instance.chain
	startHeight := chain.GetNotarizedHeader().Height
	c.RunFor(duration)
	fillerCount := int(chain.GetNotarizedHeader().Height - startHeight)
	require.LessOrEqual(t, fillerCount, int(duration/testInterval)+1)
}

// The proof of the first unfinalized block holds all others.
func TestUnfinalizedBlocksFitInAProofAfterALongHalt(t *testing.T) {
	longtest.SkipIfShort(t)
	const duration, doublingsInAYear = 3 * time.Minute, 18
	for name, options := range map[string]clusterOptions{"fillers": {memberCount: 10, epochBlocks: 8}, "ordinary blocks": {memberCount: 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithoutFinality(t, 0, options)
			chain := c.validators[2].engine.instance.chain
			c.RunFor(duration)
			firstHeight := chain.GetNotarizedHeader().Height
			c.RunFor(duration)
			growth := int(chain.GetNotarizedHeader().Height - firstHeight)
			require.Less(t, growth, 2*blocksPerDoubling, "blocks in the second half")
			require.Less(t, int(firstHeight)+doublingsInAYear*growth, protocol.MaxProofDescendants)
			c.startStopped()
			startTime := c.Elapsed()
			c.requireProgress(4, duration/3)
			// After a short halt, the root resumes within about two runs.
			require.Less(t, c.Elapsed()-startTime, 3*runDuration)
		})
	}
}

// The members return just after the block that starts a delay of 16 s.
func TestRootResumesAfterOneDelayOfALongHalt(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const doublingCount = 6
	c := startClusterWithoutFinality(t, 0, clusterOptions{memberCount: 10})
	chain := c.validators[2].engine.instance.chain
	require.True(t, c.RunUntil(func() bool { return chain.GetNotarizedHeader().Height > c.getHeight()+doublingCount*blocksPerDoubling }, time.Hour))
	c.startStopped()
	startTime := c.Elapsed()
	c.requireProgress(4, 5*time.Minute)
	resumeTime := c.Elapsed() - startTime
	knownbug.Expect(t, "operator-16", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, resumeTime, 3*runDuration) },
		Bound: func(t testing.TB) { require.Less(t, resumeTime, testInterval<<doublingCount+3*runDuration) },
	})
}

// A lost chain may have abandoned the closing block of a logged filler.
func TestS6LoggedFillerDoesNotShowThatTheChainRuns(t *testing.T) {
	c := startClusterWithFillers(t, 0)
	c.RunFor(2 * runDuration)
	c.isBlocked = func(hosttest.Packet) bool { return true }
	c.RunFor(testTimeout)
	v := c.validators[2]
	v.headPollDuration = time.Hour
	v.start()
	c.RunFor(3 * testTimeout)
	require.Equal(t, protocol.RootFiller, v.engine.instance.chain.GetNotarizedHeader().Kind)
	var blockedFlags []bool
	v.interceptSend = func(message host.Message, _ []protocol.ValidatorID) {
		blockedFlags = append(blockedFlags, message.(*simplex.PollVote).IsBlocked)
	}
	i := v.engine.instance
	i.recovery.answerPoll(3, simplex.PollSubject{Epoch: i.chain.Epoch, View: i.chain.GetHighestView()})
	require.Empty(t, blockedFlags)
}

// The restarted fifth abstains, so the faulty fifth sets the rate of the fillers.
func TestS6RestartedFifthCatchesUpWhileFillersAreSlow(t *testing.T) {
	runRestart := func(minInterval time.Duration) (hasResumed bool) {
		c := startClusterWithFillers(t, minInterval)
		height := c.getHeight()
		c.startStopped()
		return c.RunUntil(func() bool { return c.getHeight() >= height+4 }, 15*time.Second)
	}
	require.True(t, runRestart(0))
	require.True(t, runRestart(1500*time.Millisecond))
}

// The restarted members need their own poll votes. With a confirmed head, they resume within the same 15 s.
func TestS6UnconfirmedMemberSignsNoPoll(t *testing.T) {
	c := startClusterWithFillers(t, 0)
	for _, v := range c.validators[:2] {
		v.headPollDuration = time.Hour
		v.dropMessages(func(message host.Message) bool {
			require.NotEqual(t, simplex.KindPollVote, message.Kind())
			return false
		})
	}
	c.startStopped()
	c.RunFor(15 * time.Second)
	require.False(t, c.validators[0].engine.instance.recovery.hasHorizon())
}

// The other members are a quorum that is blocked, because it gets no vote through.
func TestS6UnconfirmedMemberDoesNotResumeFromItsLog(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	c.requireProgress(4, 6*time.Second)
	c.isBlocked = func(packet hosttest.Packet) bool {
		return packet.Kind == simplex.KindVote || packet.Kind == simplex.KindStatus
	}
	v := c.validators[0]
	v.headPollDuration = 10 * time.Second
	v.start()
	c.RunFor(9 * time.Second)
	i := v.engine.instance
	require.True(t, i.recovery.hasHorizon())
	require.False(t, i.voter.PermitsVote(protocol.RootNullify, i.chain.GetView()))
	c.RunFor(3 * time.Second)
	require.True(t, i.voter.PermitsVote(protocol.RootNullify, i.chain.GetView()))
}

func TestQuorumProbeFailsOnlyWithoutAQuorumOfPollVotes(t *testing.T) {
	for silentCount, expected := range map[int]bool{3: false, 4: true} {
		c, hasFailed := startCluster(t, clusterOptions{memberCount: 10}), false
		c.requireProgress(4, 6*time.Second)
		for _, v := range c.validators[:silentCount] {
			v.dropMessages(func(message host.Message) bool { return message.Kind() == simplex.KindPollVote })
		}
		prober := c.validators[9]
		host.Repeat(prober, testInterval, func() { hasFailed = prober.engine.ProbeQuorum() || hasFailed })
		c.RunFor(20 * time.Second)
		require.Equal(t, expected, hasFailed, "%d silent members", silentCount)
	}
}
