package rootengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/salvora/salvora/protocol"
)

// The leaders choose all timestamps, and send each block as soon as it can get a vote.
func TestNoSequenceOfBlocksOutrunsTheClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		round := rapid.SampledFrom([]time.Duration{100 * time.Millisecond, testInterval, time.Second}).Draw(t, "round")
		parameters, header := &protocol.Parameters{RootInterval: round}, &protocol.RootHeader{Height: 1}
		var limiter chainRateLimiter
		var now, lead time.Duration
		limiter.recordVote(parameters, header, now)
		for range 200 {
			gap := time.Duration(rapid.Int64Range(1, 2*round.Milliseconds()).Draw(t, "gap")) * time.Millisecond
			header.Height, header.Timestamp = header.Height+1, header.Timestamp.Add(gap)
			elapsed := max(limiter.getVoteTime()-now, 0)
			now, lead = now+elapsed, max(lead-elapsed, 0)+parameters.MeasureChainTime(1, gap)
			limiter.recordVote(parameters, header, now)
			require.LessOrEqual(t, lead, maxChainLead+round)
		}
	})
}

func TestBlocksWithoutAVoteAreCharged(t *testing.T) {
	parameters, limiter := &protocol.Parameters{RootInterval: testInterval}, new(chainRateLimiter)
	recordVote := func(height protocol.RootHeight, now time.Duration) time.Duration {
		limiter.recordVote(parameters, &protocol.RootHeader{Height: height, Timestamp: protocol.Timestamp(0).Add(time.Duration(height) * testInterval)}, now)
		return limiter.getVoteTime() - now
	}
	recordVote(1, 0)
	require.Negative(t, recordVote(101, 100*testInterval), "the member was absent")
	require.Positive(t, recordVote(105, 100*testInterval))
	require.Equal(t, testInterval, recordVote(1000, 101*testInterval), "its clock stood still")
}

func TestHonestLeaderRefillsTheBucketsWithoutLosingAView(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 7})
		c.runRandomTime(runDuration)
		for _, v := range c.validators {
			v.engine.rateLimiter.refillTime = v.Elapsed() + maxChainLead + testInterval
		}
		height := c.getHeight()
		c.requireProgress(12, 15*testInterval)
		for _, proof := range c.chain[height:] {
			require.Equal(t, proof.Header.ParentView+1, proof.Header.View)
		}
		last := len(c.chain) - 1
		require.Less(t, c.finalTimes[last].Sub(c.chain[last].Header.Timestamp), testInterval/4)
	})
}
