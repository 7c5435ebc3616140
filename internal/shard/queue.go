package shard

import (
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/mempool"
	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxQueueIntervals is the expected wait, in BlockIntervals, above which a congested queue refuses a transfer.
	maxQueueIntervals = 3
	// congestionIntervals is the time, in BlockIntervals, after which a queue that no block has emptied is
	// congested. It stays so for as long after its last refusal.
	congestionIntervals = 4
	// minShareDivisor, applied to the block size limit, gives the turns that a flood leaves to each payer.
	minShareDivisor = 8
)

// transferQueue is a leader's pool, with admission by queue delay. A burst may fill the whole pool, because
// the block size has not adapted to it yet. Only a persistent queue is limited to maxQueueIntervals.
type transferQueue struct {
	*environment
	shard protocol.ShardID
	pool  *mempool.Pool
	sizer *blockSizer

	congestionStart time.Duration // Applies unless a block empties the pool first.
	congestionEnd   time.Duration // Applies unless another refusal comes first.

	roundLimit int // The turns of each payer in a block, during a flood.

	served    rateCounter
	refusals  rateCounter
	inFlight  []blockArrival // Of this term's non-final blocks, oldest first.
	commitP99 time.Duration
}

// blockArrival is the time before which only 1% of a block's transfers had arrived.
type blockArrival struct {
	height protocol.Height
	time   time.Duration
}

// newTransferQueue starts congested if its predecessor was, or each term would admit another burst.
func newTransferQueue(env *environment, shard protocol.ShardID) *transferQueue {
	record := env.root.Shards[shard]
	roundPayments := time.Duration(env.root.GetShardRate(shard)/rootchain.RateScale) * env.parameters.BlockInterval / time.Second
	q := &transferQueue{
		environment: env, shard: shard, pool: mempool.NewPool(), sizer: newBlockSizer(env.parameters, record, int(roundPayments)),
		// A successor collects transfers for a while before its first block.
		congestionStart: env.Loop.Elapsed() + env.parameters.LeaderTimeout,
	}
	if record.Head.Load.RefusalRate > 0 {
		q.congestionEnd = q.getCongestionDeadline()
		q.countRefusals(int(record.Head.Load.RefusalRate))
	}
	return q
}

func (q *transferQueue) getCongestionDeadline() time.Duration {
	return q.Loop.Elapsed() + congestionIntervals*q.parameters.BlockInterval
}

func (q *transferQueue) isCongested() bool {
	now := q.Loop.Elapsed()
	return now >= q.congestionStart && q.pool.Len() > 0 || now < q.congestionEnd
}

// reserveCapacity returns nil if it has reserved capacity in the pool. The retry hint of a refusal is the
// time in which the wait falls to half of its limit, so the pool does not run empty before the retry.
func (q *transferQueue) reserveCapacity(transfer *protocol.Transfer) *mempool.RefusalError {
	maxDelay := maxQueueIntervals * q.parameters.BlockInterval
	roundDelay := q.sizer.estimateDelay(q.pool.CountPayers())
	// Unless the number of payers is near its limit, one crowded block says little about the next. A refusal
	// would give an ordinary hot payer a backlog, whose resends then look like a flood.
	minShare := 0
	if roundDelay <= maxDelay*2/3 {
		minShare = q.sizer.limit / minShareDivisor
	}
	delay := max(roundDelay, q.sizer.getInterval()*time.Duration(q.pool.CountBlocksAhead(transfer.Payer, minShare)))
	if (delay <= maxDelay || !q.isCongested()) && q.pool.Reserve(transfer) == nil {
		return nil
	}
	q.congestionEnd = q.getCongestionDeadline()
	q.countRefusals(1)
	reason := mempool.ReasonPayerOverShare
	if roundDelay > maxDelay {
		reason, delay = mempool.ReasonOverloaded, roundDelay
	}
	return &mempool.RefusalError{Reason: reason, RetryAfter: min(max(delay, maxDelay)-maxDelay/2, mempool.MaxRetryAfter)}
}

// countRefusals ignores a member's claim unless the leader's own hints can have caused the refusals.
func (q *transferQueue) countRefusals(count int) {
	if now := q.Loop.Elapsed(); q.congestionEnd > 0 && now < q.congestionEnd+mempool.MaxRetryAfter {
		q.refusals.addEvents(now, count)
	}
}

// takeTransfers dequeues the transfers of the block at height.
func (q *transferQueue) takeTransfers(height protocol.Height, maxPayments int) []*protocol.Transfer {
	transfers, arrivalTimes := q.pool.Take(maxPayments, q.adjustRoundLimit())
	q.served.addEvents(q.Loop.Elapsed(), len(transfers))
	if q.pool.Len() == 0 {
		q.congestionStart = q.getCongestionDeadline()
	}
	if len(arrivalTimes) > 0 {
		slices.Sort(arrivalTimes)
		q.inFlight = append(q.inFlight, blockArrival{height, arrivalTimes[len(arrivalTimes)/100]})
	} else if len(q.inFlight) == 0 {
		q.commitP99 = 0
	}
	return transfers
}

// adjustRoundLimit returns the turns that each payer gets in the next block. There is no limit unless more
// transfers are refused than served. The payer of such a flood would fill every block, and so delay all
// others; it gets only what the quorum certifies within 1.5 BlockIntervals.
func (q *transferQueue) adjustRoundLimit() int {
	now := q.Loop.Elapsed()
	if q.refusals.getRate(now) <= q.served.getRate(now) {
		return protocol.MaxBlockPayments
	}
	if q.sizer.latency < q.parameters.BlockInterval*3/2 {
		q.roundLimit += q.roundLimit / 16
	} else {
		q.roundLimit /= 2
	}
	q.roundLimit = min(max(q.roundLimit, q.sizer.limit/minShareDivisor), protocol.MaxBlockPayments)
	return q.roundLimit
}

// observeFinalBlocks measures the latency of the blocks that have become final since its last call.
func (q *transferQueue) observeFinalBlocks() {
	for ; len(q.inFlight) > 0 && q.inFlight[0].height <= q.root.GetHead(q.shard).Height; q.inFlight = q.inFlight[1:] {
		q.commitP99 = q.Loop.Elapsed() - q.inFlight[0].time
	}
}

func (q *transferQueue) reportLoad() protocol.ShardLoad {
	now := q.Loop.Elapsed()
	return protocol.ShardLoad{
		BlockLimit:      uint32(q.sizer.limit),
		QueuedPayments:  uint32(q.pool.CountPayments()),
		QueueAgeMillis:  uint32(q.pool.GetMaxAge(now).Milliseconds()),
		RefusalRate:     uint32(min(q.refusals.getRate(now), math.MaxInt32)),
		CertifyMillis:   uint32(q.sizer.latency.Milliseconds()),
		CommitP99Millis: uint32(q.commitP99.Milliseconds()),
	}
}

// rateCounter counts the events of the current and the previous second.
type rateCounter struct {
	second                      time.Duration
	currentCount, previousCount int
}

func (c *rateCounter) addEvents(now time.Duration, count int) {
	switch second := now.Truncate(time.Second); second {
	case c.second:
	case c.second + time.Second:
		*c = rateCounter{second: second, previousCount: c.currentCount}
	default:
		*c = rateCounter{second: second}
	}
	c.currentCount += count
}

// getRate returns events per second. A rise shows before its second is complete.
func (c *rateCounter) getRate(now time.Duration) int {
	c.addEvents(now, 0)
	return max(c.currentCount, c.previousCount)
}
