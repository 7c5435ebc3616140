package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxLatencySamples is the number of recent blocks that predict the next one's latency.
	maxLatencySamples = 4
	// maxSubmissionDelay is about the longest one-way delay between two validators.
	maxSubmissionDelay = 100 * time.Millisecond
	// splitPayments is the queue length from which a round has several blocks. Smaller blocks are certified
	// sooner, but below this size they cost much more per transfer.
	splitPayments = 2048
)

// blockKind is what a leader proposes next.
type blockKind uint8

const (
	noBlock blockKind = iota
	fullBlock
	// A creditBlock holds few transfers, so it is certified in time for the same round as the preceding
	// fullBlock. Its credits would otherwise settle a round later.
	creditBlock
)

// cadence times a leader's blocks so that their headers reach the root just before a round starts. An
// earlier block would be final no sooner, and would leave more transfers for the next round.
type cadence struct {
	*environment
	// latencies holds, by kind, recent times from the start of a block to its certificate.
	latencies [creditBlock + 1][]time.Duration
	lastStart time.Duration
	nextStart time.Duration
	// creditDeadline is the latest start of a creditBlock; 0 once there was one.
	creditDeadline time.Duration
}

func newCadence(env *environment, head *protocol.ShardHeader) cadence {
	c, latency := cadence{environment: env}, time.Duration(head.Load.CertifyMillis)*time.Millisecond
	c.observeLatency(fullBlock, latency)
	c.observeLatency(creditBlock, latency/2)
	return c
}

func (c *cadence) observeLatency(kind blockKind, latency time.Duration) {
	c.latencies[kind] = bounded.Append(c.latencies[kind], latency, maxLatencySamples)
}

// startBlock notes that a block starts now, and returns the time until the next fullBlock. The wall clock
// sets only the phase, so a wrong one costs at most a round.
func (c *cadence) startBlock(kind blockKind) time.Duration {
	now, round := c.Loop.Elapsed(), c.parameters.RootInterval
	if kind == creditBlock {
		c.creditDeadline = 0
		return c.nextStart - now
	}
	// A certificate takes three typical hops. Its submission takes one more, to a root leader that may be far away.
	latency := slices.Max(c.latencies[fullBlock])
	earliestArrival := c.Loop.Now().Add(c.getMinInterval() + latency + max(min(latency/2, maxSubmissionDelay), round/8))
	c.lastStart, c.nextStart = now, now+c.getMinInterval()+c.parameters.GetNextRoundStart(earliestArrival).Sub(earliestArrival)
	c.creditDeadline = c.nextStart - round + latency - slices.Min(c.latencies[creditBlock])
	return c.nextStart - now
}

func (c *cadence) getMinInterval() time.Duration { return c.parameters.BlockInterval / 3 }

// getDueBlock returns the block to start now, when paymentCount payments wait.
func (c *cadence) getDueBlock(paymentCount int, hasCredits bool) blockKind {
	now := c.Loop.Elapsed()
	switch isIdle := paymentCount == 0 && !hasCredits; {
	case now-c.lastStart >= c.parameters.IdleBlockInterval, !isIdle && now >= c.nextStart:
		return fullBlock
	case hasCredits && now < c.creditDeadline:
		return creditBlock
	case paymentCount >= splitPayments && min(now-c.lastStart, c.nextStart-now) > c.getMinInterval():
		return fullBlock
	}
	return noBlock
}
