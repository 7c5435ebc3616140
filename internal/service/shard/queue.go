package shard

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxQueueIntervals is the expected wait, in BlockIntervals, above which a congested queue refuses a transfer.
	maxQueueIntervals = 3
	// congestionIntervals is the time, in BlockIntervals, after which a queue that no block has emptied is
	// congested. It stays so for as long after its last refusal.
	congestionIntervals = 4
	// maxSojournIntervals is the actual wait, in BlockIntervals, after which a congested queue evicts a transfer.
	maxSojournIntervals = 2 * maxQueueIntervals
	// minFloodDivisor, applied to the block size limit, gives the least share of a flooding payer.
	minFloodDivisor = 16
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

	lastTakeTime time.Duration

	heavyPayers map[protocol.Address]bool // Those that have reached getPayerLimit in this term.
	floodShare  int                       // The payments that each of them may queue during a flood.

	served    rateCounter // Omits heavyPayers.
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
	rate := env.root.GetShardRate(shard) / rootchain.RateScale
	roundPayments := time.Duration(rate) * env.parameters.BlockInterval / time.Second
	q := &transferQueue{
		environment: env, shard: shard, pool: mempool.NewPool(), sizer: newBlockSizer(env.parameters, record, int(roundPayments)),
		heavyPayers: make(map[protocol.Address]bool), floodShare: minBlockSize,
		// A successor collects transfers for a while before its first block.
		congestionStart: env.Loop.Elapsed() + env.parameters.LeaderTimeout,
	}
	if record.Head.Load.RefusalRate > 0 {
		q.congestionEnd = q.getCongestionDeadline()
		q.countRefusals(int(record.Head.Load.RefusalRate))
		q.served.addEvents(env.Loop.Elapsed(), int(rate))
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

// reserveCapacity returns nil if it has reserved capacity in the pool. The retry hint of an overload is the
// time in which the wait falls to half of its limit, so the pool does not run empty before the retry.
func (q *transferQueue) reserveCapacity(transfer *protocol.Transfer) *mempool.RefusalError {
	maxDelay, delay := maxQueueIntervals*q.parameters.BlockInterval, q.sizer.estimateDelay(q.pool.CountPayers())
	isOverShare := q.pool.CountPayerPayments(transfer.Payer) >= q.getPayerLimit(transfer.Payer)
	if (delay <= maxDelay && !isOverShare || !q.isCongested()) && q.pool.Reserve(transfer) == nil {
		return nil
	}
	q.recordRefusals(1)
	if isOverShare {
		q.heavyPayers[transfer.Payer] = true
	} else if delay > maxDelay {
		return &mempool.RefusalError{Reason: mempool.ReasonOverloaded, RetryAfter: min(delay-maxDelay/2, mempool.MaxRetryAfter)}
	}
	return &mempool.RefusalError{Reason: mempool.ReasonPayerOverShare, RetryAfter: q.parameters.BlockInterval}
}

// getPayerLimit returns the payments that payer may have in a congested queue. A flood is on while the refusals
// outnumber the served transfers of the payers that are not heavy. It would fill every block, and so delay them.
func (q *transferQueue) getPayerLimit(payer protocol.Address) int {
	switch now := q.Loop.Elapsed(); {
	case q.refusals.getRate(now) <= q.served.getRate(now):
		return maxQueueIntervals * max(q.sizer.limit, initialBlockSize)
	case q.heavyPayers[payer]:
		return q.floodShare
	default: // A new leader must find the flooding payer before it fills a block.
		return max(q.sizer.limit/2, initialBlockSize)
	}
}

// observeCertificate gives a flood only what is certified in half a BlockInterval, or adds less than a quarter of one
// to the term's fastest certification. Members need the rest of their time to catch up after a reshuffle.
func (q *transferQueue) observeCertificate(size blockSize, latency time.Duration) {
	q.sizer.observeCertificate(size, latency)
	if interval := q.parameters.BlockInterval; len(q.heavyPayers) > 0 && latency < max(interval/2, q.sizer.minLatency+interval/4) {
		q.floodShare += q.floodShare / 4
	} else {
		q.floodShare /= 2
	}
	q.floodShare = min(max(q.floodShare, q.sizer.limit/minFloodDivisor, minBlockSize), q.sizer.limit)
}

// evictTransfers refuses queued transfers. A flood's first burst would otherwise hold its senders for many terms.
func (q *transferQueue) evictTransfers() {
	evicted := q.pool.Evict(q.lastTakeTime-maxSojournIntervals*q.parameters.BlockInterval, q.getPayerLimit)
	for _, sender := range slices.Sorted(maps.Keys(evicted)) {
		for keys := range slices.Chunk(evicted[sender], mempool.MaxForwardTransfers) {
			refusals := make([]mempool.Refusal, len(keys))
			for index, key := range keys {
				refusals[index] = mempool.Refusal{Key: key, Reason: mempool.ReasonPayerOverShare, RetryAfter: q.parameters.BlockInterval}
			}
			q.recordRefusals(len(refusals))
			q.Loop.Send(&mempool.Refuse{Refusals: refusals}, sender)
		}
	}
}

// recordRefusals takes the leader's own refusals.
func (q *transferQueue) recordRefusals(count int) {
	q.congestionEnd = q.getCongestionDeadline()
	q.countRefusals(count)
}

// countRefusals ignores a member's claim unless the leader's own hints can have caused the refusals.
func (q *transferQueue) countRefusals(count int) {
	if now := q.Loop.Elapsed(); q.congestionEnd > 0 && now < q.congestionEnd+mempool.MaxRetryAfter {
		q.refusals.addEvents(now, count)
	}
}

// takeTransfers dequeues the transfers of the block at height.
func (q *transferQueue) takeTransfers(height protocol.Height, maxPayments int) []*protocol.Transfer {
	if q.isCongested() {
		q.evictTransfers()
	}
	transfers, arrivalTimes := q.pool.Take(maxPayments)
	q.lastTakeTime = q.Loop.Elapsed()
	for _, transfer := range transfers {
		if !q.heavyPayers[transfer.Payer] {
			q.served.addEvents(q.lastTakeTime, 1)
		}
	}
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
