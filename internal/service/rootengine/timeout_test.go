package rootengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

// raiseTimeout makes the faulty members delay their messages until the timeout of validator 2 reaches target.
func (c *cluster) raiseTimeout(target time.Duration) {
	timeout := &c.validators[2].engine.timeout
	c.getLink = func(packet hosttest.Packet) hosttest.Link {
		if c.validators[packet.From].isFaulty {
			return hosttest.Link{Delay: timeout.current * 9 / 10}
		}
		return hosttest.DefaultLink()
	}
	require.True(c.t, c.RunUntil(func() bool { return timeout.current >= target }, time.Hour))
	c.healNetwork()
}

func TestWaitForWithheldFinalizationsDoesNotRaiseTheTimeout(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		c := startClusterWithoutFinality(t, 0, clusterOptions{seed: seed, memberCount: 10})
		c.raiseTimeout(4 * testTimeout)
		c.RunFor(48 * time.Second)
		for _, v := range c.validators[2:8] {
			assert.LessOrEqual(t, v.engine.timeout.current, testTimeout, "validator %d", v.id)
		}
		c.startStopped()
		c.requireProgress(4, 3*runDuration)
	})
}

// The faulty fifth delays its votes until the offline one returns.
func TestRootResumesAfterDelayedVotesHaveRaisedTheTimeout(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const maxTimeout = maxTimeoutFactor * testTimeout / 2
	c := startClusterWithoutFinality(t, 0, clusterOptions{memberCount: 10})
	c.raiseTimeout(maxTimeout)
	c.startStopped()
	startTime := c.Elapsed()
	c.requireProgress(4, 5*time.Minute)
	resumeTime := c.Elapsed() - startTime
	t.Log("resume time:", resumeTime)
	knownbug.Expect(t, "core11-1", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, resumeTime, 3*runDuration) },
		Bound: func(t testing.TB) { require.Less(t, resumeTime, abstentionRuns*maxTimeout*3/2+3*runDuration) },
	})
}
