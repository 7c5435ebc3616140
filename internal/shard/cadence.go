package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxLatencySamples is the number of recent blocks whose slowest predicts the next one's latency.
	maxLatencySamples = 4
	// splitPayments is the queue length from which a round has several blocks. Smaller blocks are certified
	// sooner, but below this size they cost much more per transfer.
	splitPayments = 2048
)

// cadence times a leader's blocks so that their headers reach the root just before a round starts. An
// earlier block would be final no sooner, and would leave more transfers for the next round.
type cadence struct {
	*environment
	latencies []time.Duration // From the start of a block's execution to its certificate.
	lastStart time.Duration
	nextStart time.Duration
}

func newCadence(env *environment, head *protocol.ShardHeader) cadence {
	return cadence{environment: env, latencies: []time.Duration{time.Duration(head.Load.CertifyMillis) * time.Millisecond}}
}

func (c *cadence) observeLatency(latency time.Duration) {
	c.latencies = bounded.Append(c.latencies, latency, maxLatencySamples)
}

// startBlock notes that a block starts now, and returns the time until the next one. The wall clock sets
// only the phase, so a wrong one costs at most a round.
func (c *cadence) startBlock() time.Duration {
	round, latency := c.parameters.RootInterval, slices.Max(c.latencies)
	// A certificate takes three hops, and its submission to the root leader one more.
	lead := latency + min(max(latency/3, round/8), round/2)
	arrival := c.Loop.Now().Add(c.getMinInterval() + lead)
	c.lastStart = c.Loop.Elapsed()
	c.nextStart = c.lastStart + c.getMinInterval() + c.parameters.GetNextRoundStart(arrival).Sub(arrival)
	return c.nextStart - c.lastStart
}

func (c *cadence) getMinInterval() time.Duration { return c.parameters.BlockInterval / 3 }

// isBlockDue reports whether to start a block, when paymentCount payments wait.
func (c *cadence) isBlockDue(paymentCount int, hasOtherWork bool) bool {
	now := c.Loop.Elapsed()
	if paymentCount == 0 && !hasOtherWork {
		return now-c.lastStart >= c.parameters.IdleBlockInterval
	}
	return now >= c.nextStart || paymentCount >= splitPayments && min(now-c.lastStart, c.nextStart-now) > c.getMinInterval()
}
