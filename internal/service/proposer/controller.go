// Package proposer owns the size and the timing of a shard leader's blocks. Nothing here affects validity.
//
// While work waits, a leader starts a block every BlockInterval, unaligned with the root's rounds, and keeps at most
// MaxUncertifiedBlocks of them uncertified. Each certificate proves a rate: the work that was in flight, divided by
// the certificate's latency. The size limit follows the highest recent rate. A crash, a pause or a partition delays
// only the blocks in flight, so it cannot lower that maximum, whereas a slow quorum delays every block and does.
//
// A new leader starts from its own History of final blocks, never from another leader's load report (L1, L6).
// Sizes are counted in payments.
package proposer

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// MaxUncertifiedBlocks keeps a leader from running far ahead of its quorum.
	MaxUncertifiedBlocks = 3
	// queueingIntervals is the time, in BlockIntervals, that full blocks may add to the term's lowest latency. It
	// exceeds MaxUncertifiedBlocks, so the limit grows until the quorum, and not the interval, sets the pace.
	queueingIntervals = MaxUncertifiedBlocks + 1
	// sampleCount covers the blocks that a stall has delayed, and as many before them.
	sampleCount = 2 * MaxUncertifiedBlocks
	// maxGrowth bounds the limit by a multiple of a certified block: a small block says little about a large one.
	maxGrowth = 4
	// FullBlockPayments is the lowest size limit. Below it, the fixed cost of a block dominates, and members would not count it as full (L3).
	FullBlockPayments = 256
	maxBlockSize      = protocol.MaxBlockPayments + protocol.MaxBlockCredits/creditsPerPayment
	// creditsPerPayment is the number of credits that cost a member as much as one payment: a credit has a
	// quarter of the bytes, and no signature or replay entry.
	creditsPerPayment = 4
)

// Controller sizes and times the blocks of one term. Its times are those of the monotonic clock.
type Controller struct {
	parameters *protocol.Parameters
	history    *History
	// samples holds the size limits that recent certificates support.
	samples     []int
	uncertified []uncertifiedBlock
	// isProbing limits the first block after a term without any, whose first block may have been too large.
	isProbing bool

	lastStart           time.Duration
	latency, minLatency time.Duration // 0 before the first certificate.
}

type uncertifiedBlock struct {
	height    protocol.Height
	startTime time.Duration
	size      int
	// flightSize adds the blocks that were uncertified when this one started.
	flightSize int
}

// NewController returns the Controller of a term that follows the final blocks in history, and then
// failedTermCount terms without a block.
func NewController(parameters *protocol.Parameters, history *History, failedTermCount int) *Controller {
	c := &Controller{parameters: parameters, history: history, isProbing: failedTermCount > 0}
	c.samples = []int{max(c.scaleToLimit(history.getProvenRate(parameters), time.Second), 2*FullBlockPayments)}
	return c
}

// GetDueTime returns the earliest start of the next block. Without work, a block only advances the shard's time.
func (c *Controller) GetDueTime(hasWork bool) time.Duration {
	if hasWork {
		return c.lastStart + c.parameters.BlockInterval
	}
	return c.lastStart + c.parameters.IdleBlockInterval
}

// CanPropose reports whether fewer than MaxUncertifiedBlocks blocks await their certificates.
func (c *Controller) CanPropose() bool { return len(c.uncertified) < MaxUncertifiedBlocks }

// GetSizeLimit returns the size of a full block.
func (c *Controller) GetSizeLimit() int {
	return min(max(slices.Max(c.samples), FullBlockPayments), maxBlockSize)
}

// GetBlockLimits divides the next block between payments and credits, when creditCount credits wait. They may
// take three quarters of it. The rest keeps the shard's payers served.
func (c *Controller) GetBlockLimits(creditCount int) (paymentLimit, creditLimit int) {
	size := c.GetSizeLimit()
	if c.isProbing {
		size = FullBlockPayments
	}
	creditLimit = size * creditsPerPayment * 3 / 4
	return min(max(size-min(creditCount, creditLimit)/creditsPerPayment, FullBlockPayments), protocol.MaxBlockPayments), creditLimit
}

// EstimateCapacity returns the payments that full blocks would carry from the shard's last progress until deadline.
// It grows during a stall, so that the backlog of a stall is not taken for an overload (L6).
func (c *Controller) EstimateCapacity(deadline time.Duration) int {
	blockCount := MaxUncertifiedBlocks * float64(deadline-c.history.progressTime) / float64(c.getTargetLatency())
	return int(blockCount * float64(min(c.GetSizeLimit(), protocol.MaxBlockPayments)))
}

// GetLatency returns the time from the start of the latest certified block to its certificate.
func (c *Controller) GetLatency() time.Duration { return c.latency }

// ObserveProposal takes a block that the leader started to build at startTime.
func (c *Controller) ObserveProposal(block *protocol.ShardBlock, startTime time.Duration) {
	size := measureSize(block)
	flightSize := size
	for _, earlier := range c.uncertified {
		flightSize += earlier.size
	}
	c.uncertified = append(c.uncertified, uncertifiedBlock{block.Header.Height, startTime, size, flightSize})
	c.lastStart, c.isProbing = startTime, false
}

// ObserveCertificate takes the certificate of the proposal at height.
func (c *Controller) ObserveCertificate(height protocol.Height, now time.Duration) {
	index := slices.IndexFunc(c.uncertified, func(block uncertifiedBlock) bool { return block.height == height })
	block := c.uncertified[index]
	c.uncertified = slices.Delete(c.uncertified, index, index+1)
	c.latency = max(now-block.startTime, time.Millisecond)
	c.minLatency = min(cmp.Or(c.minLatency, c.latency), c.latency)
	sample := min(c.scaleToLimit(block.flightSize, c.latency), maxGrowth*block.size)
	if c.latency <= c.getTargetLatency() { // A timely certificate for little work is no evidence against a higher limit.
		c.samples = append(c.samples[:0], c.GetSizeLimit())
	}
	c.samples = bounded.Append(c.samples, sample, sampleCount)
}

func (c *Controller) getTargetLatency() time.Duration {
	return c.minLatency + queueingIntervals*c.parameters.BlockInterval
}

// scaleToLimit returns the block size at which a quorum that processes size in duration has the target latency.
func (c *Controller) scaleToLimit(size int, duration time.Duration) int {
	return int(time.Duration(size) * c.getTargetLatency() / (MaxUncertifiedBlocks * duration))
}

func measureSize(block *protocol.ShardBlock) int {
	var creditCount protocol.Position
	for _, delivery := range block.Body.Deliveries {
		creditCount += delivery.End() - delivery.Start
	}
	for _, staged := range block.Body.Staged {
		creditCount += staged.End() - staged.Start
	}
	for _, staged := range block.Body.Staged {
		creditCount += staged.End() - staged.Start
	}
	return CountPayments(block.Body.Transfers) + int(creditCount)/creditsPerPayment
}

// CountPayments returns the sum of the payees of transfers.
func CountPayments(transfers []*protocol.Transfer) (count int) {
	for _, transfer := range transfers {
		count += len(transfer.Payments)
	}
	return count
}
