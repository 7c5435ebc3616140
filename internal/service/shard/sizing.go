package shard

import (
	"cmp"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// Block sizes are counted in payments.
const (
	// creditsPerPayment is the number of credits that cost a member as much as one payment: a credit has a
	// quarter of the bytes, and no signature or replay entry.
	creditsPerPayment = 4
	// initialBlockSize is the limit of a shard whose load is unknown or low.
	initialBlockSize = protocol.MaxBlockPayments / 8
	// Below minBlockSize, the fixed cost of a block dominates.
	minBlockSize = 64
	maxBlockSize = protocol.MaxBlockPayments + protocol.MaxBlockCredits/creditsPerPayment
	// maxBlockGrowth bounds the limit by a multiple of a certified block, because a small block says little
	// about a large one.
	maxBlockGrowth = 4
	// maxBurstFactor bounds, as a multiple of the limit, a block that uses the capacity left by those before it.
	maxBurstFactor = 2
)

// blockSizer keeps a leader's uncertified blocks at a total size that the quorum certifies well within LeaderTimeout.
type blockSizer struct {
	parameters *protocol.Parameters
	limit      int           // For each of maxUncertifiedBlocks blocks.
	latency    time.Duration // From the proposal of the latest certified block to its certificate.
	minLatency time.Duration // Of this term; 0 before its first certificate.
}

// blockSize is the work that the quorum had before it when a block was proposed.
type blockSize struct {
	own   int
	ahead int // Of the uncertified blocks before it.
}

// newBlockSizer takes over the limit that the head reports, as far as the head's own size, or the
// roundPayments that the shard has lately committed in each round, support it.
func newBlockSizer(parameters *protocol.Parameters, record *rootchain.ShardRecord, roundPayments int) *blockSizer {
	load, headSize := record.Head.Load, int(record.Head.TransferCount)
	limit := max(initialBlockSize, 2*headSize, 2*roundPayments)
	if load.BlockLimit > 0 {
		limit = min(limit, max(int(load.BlockLimit), headSize))
	}
	if isForced := record.Successor == nil && !record.Head.Closing && record.Head.Height > 0; isForced {
		limit /= 2 // The backlog of a forced end fills the first blocks.
	}
	s := &blockSizer{parameters: parameters}
	// Terms may have failed because their first block was too large for the quorum.
	s.setLimit(limit >> (2 * record.FailedTerms))
	return s
}

func (s *blockSizer) setLimit(size int) { s.limit = min(max(size, minBlockSize), maxBlockSize) }

// observeCertificate scales the size that was in flight to the target latency. Part of the latency is fixed, so
// that underestimates the spare capacity. One slow block at most halves the limit: it may be a pause.
func (s *blockSizer) observeCertificate(size blockSize, latency time.Duration) {
	latency = max(latency, time.Millisecond)
	s.latency, s.minLatency = latency, min(cmp.Or(s.minLatency, latency), latency)
	target := s.parameters.LeaderTimeout * 3 / 8
	scaleSize := func(size int) int { return int(time.Duration(size) * target / latency) }
	switch meanSize := (size.ahead + size.own) / maxUncertifiedBlocks; {
	case latency < target:
		s.setLimit(max(s.limit, min(scaleSize(meanSize), maxBlockGrowth*size.own)))
	case latency > s.parameters.LeaderTimeout/2:
		s.setLimit(min(s.limit, max(scaleSize(max(meanSize, size.own)), s.limit/2)))
	}
}

func (s *blockSizer) getInterval() time.Duration {
	return max(s.parameters.BlockInterval, s.latency/maxUncertifiedBlocks)
}

// estimateDelay returns the time in which full blocks carry paymentCount payments.
func (s *blockSizer) estimateDelay(paymentCount int) time.Duration {
	return s.getInterval() * time.Duration(paymentCount) / time.Duration(min(s.limit, protocol.MaxBlockPayments))
}

// getBlockLimits returns the capacity of a block behind uncertified ones of aheadSize, when creditCount credits
// wait. They may take three quarters of it. The rest keeps the shard's payers served.
func (s *blockSizer) getBlockLimits(aheadSize, creditCount int) (paymentLimit, creditLimit int) {
	size := s.limit
	if s.latency > 0 {
		size = min(max(maxUncertifiedBlocks*s.limit-aheadSize, s.limit), maxBurstFactor*s.limit, maxBlockSize)
	}
	creditLimit = size * creditsPerPayment * 3 / 4
	return min(size-min(creditCount, creditLimit)/creditsPerPayment, protocol.MaxBlockPayments), creditLimit
}

func measureBlockSize(body *protocol.ShardBody) int {
	var creditCount protocol.Position
	for _, delivery := range body.Deliveries {
		creditCount += delivery.End() - delivery.Start
	}
	return countPayments(body.Transfers) + int(creditCount)/creditsPerPayment
}

func countPayments(transfers []*protocol.Transfer) (count int) {
	for _, transfer := range transfers {
		count += len(transfer.Payments)
	}
	return count
}

// countWaitingCredits returns the final credits that the blocks up to parent have not applied.
func countWaitingCredits(root *rootchain.State, parent *protocol.ShardHeader) (count int) {
	for source, cursor := range parent.Cursors {
		count += int(max(root.Shards[source].Head.Sent[parent.Shard], cursor) - cursor)
	}
	return count
}
