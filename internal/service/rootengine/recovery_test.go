package rootengine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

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
	restarted.start()
	require.True(t, c.RunUntil(func() bool { return restarted.engine.IsCaughtUp() }, 5*time.Second))
	require.Zero(t, restarted.headCheckCount)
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
			resumeTime := c.Elapsed() - startTime
			knownbug.Expect(t, "operator-16", func(t testing.TB) { require.Less(t, resumeTime, 3*runDuration) })
		})
	}
}

// A lost chain may have abandoned the closing block of a logged filler.
func TestS6LoggedFillerDoesNotShowThatTheChainRuns(t *testing.T) {
	c := startClusterWithFillers(t, 0)
	c.RunFor(2 * runDuration)
	c.isBlocked = func(hosttest.Packet) bool { return true }
	c.RunFor(testTimeout)
	v := c.validators[2]
	v.start()
	c.RunFor(3 * testTimeout)
	require.Equal(t, protocol.RootFiller, v.engine.instance.chain.GetNotarizedHeader().Kind)
	var blockedFlags []bool
	v.interceptSend = func(message host.Message, _ []protocol.ValidatorID) {
		blockedFlags = append(blockedFlags, message.(*simplex.PollVote).IsBlocked)
	}
	i := v.engine.instance
	i.recovery.answerPoll(3, simplex.PollSubject{Epoch: i.chain.Epoch, View: i.chain.GetHighestView()})
	require.Equal(t, []bool{true}, blockedFlags)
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

func TestS6PartialResultMustBeFreshAndHaveAnHonestSigner(t *testing.T) {
	const view = 5
	c, nonce := startCluster(t, clusterOptions{memberCount: 10}), protocol.Hash{1}
	i := c.validators[9].engine.instance
	signResult := func(nonce protocol.Hash, signerCount int, isBlocked bool) *simplex.PollResult {
		tree := merkle.NewTree([]protocol.Hash{nonce})
		subject := simplex.PollSubject{View: view, NonceRoot: tree.Root()}
		collector := i.core.InvalidVoters.NewCollector(c.bls, i.chain.Committee, subject.GetMessage(c.network, isBlocked))
		for _, v := range c.validators[:signerCount] {
			collector.Add(v.id, v.engine.core.Signer.SignRootPoll(0, view, subject.NonceRoot, isBlocked))
		}
		votes, _ := collector.Certify(signerCount)
		return &simplex.PollResult{Subject: subject, Votes: *votes, Path: tree.Prove(0)}
	}
	restart := simplex.NewRestart(i.voter, nonce)
	require.NoError(t, restart.ImportPartialResult(signResult(protocol.Hash{2}, 4, false)))
	require.Error(t, restart.ImportPartialResult(signResult(nonce, 3, false)))
	require.Error(t, restart.ImportPartialResult(signResult(nonce, 4, true)))
	require.False(t, restart.IsHeadConfirmed(view))
	require.NoError(t, restart.ImportPartialResult(signResult(nonce, 4, false)))
	require.True(t, restart.IsHeadConfirmed(view))
	require.False(t, restart.IsHeadConfirmed(view-1))
	require.False(t, restart.HasHorizon())
}

// The restarted members need their own poll votes. Without the later position, they resume within the same 15 s.
func TestS6MemberBelowTheFoundPositionSignsNoPollAsUnblocked(t *testing.T) {
	c := startClusterWithFillers(t, 0)
	for _, v := range c.validators[:2] {
		v.laterPosition = simplex.Position{Epoch: 1}
		v.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
			vote, isVote := message.(*simplex.PollVote)
			require.False(t, isVote && !vote.IsBlocked)
			v.Host.Send(message, peers...)
		}
	}
	c.startStopped()
	c.RunFor(15 * time.Second)
	require.Equal(t, 1, c.validators[0].headCheckCount)
}
