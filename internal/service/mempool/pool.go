// Package mempool owns the transfers that are accepted but not yet in a block: the leader's Pool, and
// the Forwarder that sends them to the leader until they are resolved. Nothing here is durable;
// a client resends a transfer until it has a final status.
package mempool

import (
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// MaxPoolPayments bounds the sum of payees of the transfers in a Pool.
const MaxPoolPayments = 8 * protocol.MaxBlockPayments

// Pool is a shard leader's queue. It serves payers round-robin, and each payer in arrival order.
//
// A transfer enters in two steps, so that a refusal needs no signature check: Reserve, then Add or Release.
type Pool struct {
	quota  *Quota[protocol.Address]
	keys   map[protocol.TransferKey]struct{}
	queues map[protocol.Address]*payerQueue
	order  []*payerQueue // every payer with a queued transfer; the first is served next
}

type payerQueue struct {
	entries []poolEntry
	// skipCount is the number of rounds in which the payer is skipped after a batch, one per extra payee,
	// so that its share of a block is measured in payments.
	skipCount int
}

type poolEntry struct {
	key         protocol.TransferKey
	transfer    *protocol.Transfer
	sender      protocol.ValidatorID
	arrivalTime time.Duration
}

// NewPool returns an empty pool.
func NewPool() *Pool {
	return &Pool{
		quota:  NewQuota[protocol.Address]("payer", MaxPoolPayments),
		keys:   make(map[protocol.TransferKey]struct{}),
		queues: make(map[protocol.Address]*payerQueue),
	}
}

// Len returns the number of queued transfers.
func (p *Pool) Len() int { return len(p.keys) }

// CountPayments returns the sum of payees of the reserved and the queued transfers.
func (p *Pool) CountPayments() int { return MaxPoolPayments - p.quota.free }

// CountPayers returns the number of payers with a reserved or queued transfer. That many payments are
// ahead of any other payer's transfer.
func (p *Pool) CountPayers() int { return len(p.quota.reserved) }

// CountPayerPayments returns the part of CountPayments that belongs to payer.
func (p *Pool) CountPayerPayments(payer protocol.Address) int { return p.quota.reserved[payer] }

// GetMaxAge returns how long the oldest queued transfer has waited at the monotonic time now.
func (p *Pool) GetMaxAge(now time.Duration) (age time.Duration) {
	for _, queue := range p.order {
		age = max(age, now-queue.entries[0].arrivalTime)
	}
	return age
}

// Has reports whether a transfer with the key is queued.
func (p *Pool) Has(key protocol.TransferKey) bool {
	_, found := p.keys[key]
	return found
}

// Reserve takes capacity for transfer. Its only error is ErrBusy.
func (p *Pool) Reserve(transfer *protocol.Transfer) error {
	return p.quota.Reserve(transfer.Payer, len(transfer.Payments))
}

// Release returns the capacity that Reserve took for transfer.
func (p *Pool) Release(transfer *protocol.Transfer) {
	p.quota.Release(transfer.Payer, len(transfer.Payments))
}

// Add queues a reserved and verified transfer, or releases it if its key is already queued.
func (p *Pool) Add(transfer *protocol.Transfer, sender protocol.ValidatorID, arrivalTime time.Duration) {
	key := transfer.Key()
	if p.Has(key) {
		p.Release(transfer)
		return
	}
	queue := p.queues[transfer.Payer]
	if queue == nil {
		queue = new(payerQueue)
		p.queues[transfer.Payer] = queue
		p.order = append(p.order, queue)
	}
	queue.entries = append(queue.entries, poolEntry{key, transfer, sender, arrivalTime})
	p.keys[key] = struct{}{}
}

// Take removes and returns transfers with at most maxPayments payees in all, and their arrival times. It
// stops at the first transfer that does not fit, unless that would leave the result empty.
func (p *Pool) Take(maxPayments int) (transfers []*protocol.Transfer, arrivalTimes []time.Duration) {
	for len(p.order) > 0 {
		queue := p.order[0]
		if queue.skipCount > 0 {
			queue.skipCount--
			p.order = append(p.order[1:], queue)
			continue
		}
		entry := queue.entries[0]
		paymentCount := len(entry.transfer.Payments)
		if paymentCount > maxPayments && len(transfers) > 0 {
			break
		}
		maxPayments -= paymentCount
		transfers, arrivalTimes = append(transfers, entry.transfer), append(arrivalTimes, entry.arrivalTime)
		delete(p.keys, entry.key)
		p.Release(entry.transfer)

		queue.entries[0] = poolEntry{}
		queue.entries, queue.skipCount = queue.entries[1:], paymentCount-1
		p.order = p.order[1:]
		if len(queue.entries) > 0 {
			p.order = append(p.order, queue)
		} else {
			delete(p.queues, entry.transfer.Payer)
		}
	}
	return transfers, arrivalTimes
}

// Evict removes each transfer that arrived before minArrivalTime, or that waits behind getLimit payments of
// its own payer. It keeps every payer's first transfer, and returns the removed keys by sender.
func (p *Pool) Evict(minArrivalTime time.Duration, getLimit func(payer protocol.Address) int) map[protocol.ValidatorID][]protocol.TransferKey {
	evicted := make(map[protocol.ValidatorID][]protocol.TransferKey)
	for _, queue := range p.order {
		if len(queue.entries) == 1 {
			continue
		}
		keptCount, limit := 0, getLimit(queue.entries[0].transfer.Payer)
		queue.entries = slices.DeleteFunc(queue.entries, func(entry poolEntry) bool {
			if keptCount == 0 || keptCount < limit && entry.arrivalTime >= minArrivalTime {
				keptCount += len(entry.transfer.Payments)
				return false
			}
			evicted[entry.sender] = append(evicted[entry.sender], entry.key)
			delete(p.keys, entry.key)
			p.Release(entry.transfer)
			return true
		})
	}
	return evicted
}
