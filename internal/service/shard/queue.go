package shard

import (
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

const (
	// delayTargetRounds is the expected wait, in RootIntervals, above which the queue refuses a transfer.
	delayTargetRounds    = 4
	maxUncertifiedBlocks = proposer.MaxUncertifiedBlocks
)

// transferQueue is a leader's pool, with admission by queue delay.
type transferQueue struct {
	*environment
	shard      protocol.ShardID
	pool       *mempool.Pool
	controller *proposer.Controller
	admission  *admissionQueue
	frozen     frozenQueue

	refusals  rateCounter
	inFlight  []blockArrival // Of this term's non-final blocks, oldest first.
	commitP99 time.Duration
}

// blockArrival is the time before which only 1% of a block's transfers had arrived.
type blockArrival struct {
	height protocol.Height
	time   time.Duration
}

func newTransferQueue(l *leader) *transferQueue {
	q := &transferQueue{environment: l.environment, shard: l.pipeline.shard, pool: mempool.NewPool(), controller: l.controller}
	q.admission = newAdmissionQueue(l.environment, q, func() *ledger.State { return findNewestState(l.pipeline) })
	return q
}

// findNewestState returns the state after the newest executed block, or nil.
func findNewestState(p *pipeline) *ledger.State {
	for _, e := range slices.Backward(p.entries) {
		if e.state != nil {
			return e.state
		}
	}
	return p.chain.GetFinalState()
}

func (r *replica) reportProposed() {
	if state := findNewestState(r.pipeline); state != r.proposed && state != nil && r.OnProposed != nil {
		r.proposed = state
		r.OnProposed(state)
	}
}

func routeForwards(m *Manager) {
	routeMessages(m, func(f *mempool.Forward) protocol.ShardID { return f.Shard }, handleForward)
}

func handleForward(r *replica, from protocol.ValidatorID, forward *mempool.Forward) error {
	l := r.findLeader(r.getRecord().GetNewestTerm())
	if l == nil {
		return errEarly
	}
	l.queue.refusals.addEvents(r.Loop.Elapsed(), int(forward.RefusedCount))
	return l.queue.admission.addTransfers(from, forward.Transfers)
}

// countWaitingCredits returns the final credits that the blocks up to parent have not applied.
func countWaitingCredits(root *rootchain.State, parent *protocol.ShardHeader) (count int) {
	for source, cursor := range parent.Cursors {
		count += int(max(root.Shards[source].Head.Sent[parent.Shard], cursor) - cursor)
	}
	return count
}

func (q *transferQueue) Close() { q.admission.discardTransfers() }

func (q *transferQueue) HasTransfers() bool {
	return q.pool.CountPayments()+q.admission.transferCount > 0
}

func (q *transferQueue) Flush() {
	q.observeFinalBlocks()
	q.frozen.requeueUnfrozen(q.environment, q.shard, q.pool)
	q.frozen.forwardToDestinations(q.environment, q.shard)
	q.admission.verifyRemainder()
}

func (q *transferQueue) ReturnExclusions(exclusions []ledger.Exclusion) {
	clear(q.admission.reservedCredits)
	q.frozen.addExclusions(exclusions)
}

// reserveCapacity returns nil if it has reserved capacity in the pool.
func (q *transferQueue) reserveCapacity(transfer *protocol.Transfer) *mempool.RefusalError {
	now, round := q.Loop.Elapsed(), q.parameters.RootInterval
	free := q.controller.EstimateCapacity(now+delayTargetRounds*round) - q.pool.CountPayments()
	if q.pool.CountPayerPayments(transfer.Payer) < free && q.pool.Reserve(transfer) == nil {
		return nil
	}
	q.refusals.addEvents(now, 1)
	if free <= 0 {
		return &mempool.RefusalError{Reason: mempool.ReasonOverloaded, RetryAfter: round}
	}
	return &mempool.RefusalError{Reason: mempool.ReasonPayerOverShare, RetryAfter: round}
}

// TakeTransfers dequeues the transfers of the block after parent.
func (q *transferQueue) TakeTransfers(parent *ledger.State, maxPayments int) []*protocol.Transfer {
	q.Flush()
	height := parent.Header().Height + 1
	transfers, arrivalTimes := q.pool.Take(maxPayments)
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

func (q *transferQueue) ReportLoad() protocol.ShardLoad {
	now := q.Loop.Elapsed()
	return protocol.ShardLoad{
		BlockLimit:      uint32(q.controller.GetSizeLimit()),
		QueuedPayments:  uint32(q.pool.CountPayments()),
		QueueAgeMillis:  uint32(q.pool.GetMaxAge(now).Milliseconds()),
		RefusalRate:     uint32(min(q.refusals.getRate(now), math.MaxInt32)),
		CertifyMillis:   uint32(q.controller.GetLatency().Milliseconds()),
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
