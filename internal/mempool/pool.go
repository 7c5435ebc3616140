// Package mempool owns the transfers that are accepted but not yet in a block: the leader's Pool, and
// the Forwarder that sends them to the leader until they are resolved. Nothing here is durable;
// a client resends a transfer until it has a final status.
package mempool

import (
	"github.com/salvora/salvora/protocol"
)

// MaxPoolPayments bounds the sum of payees of the transfers in a Pool.
const MaxPoolPayments = 8 * protocol.MaxBlockPayments

// Pool is a shard leader's queue. It serves payers round-robin, and each payer in arrival order.
type Pool struct {
	quota  *Quota[protocol.Address]
	keys   map[protocol.TransferKey]struct{}
	queues map[protocol.Address]*payerQueue
	order  []*payerQueue // every payer with a queued transfer; the first is served next
}

type payerQueue struct {
	entries []poolEntry
	// skipCount is the number of rounds that the payer sits out after a batch, one per extra payee,
	// so that its share of a block is measured in payments.
	skipCount int
}

type poolEntry struct {
	key      protocol.TransferKey
	transfer *protocol.Transfer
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

// Has reports whether a transfer with the key is queued.
func (p *Pool) Has(key protocol.TransferKey) bool {
	_, found := p.keys[key]
	return found
}

// Add queues a validated transfer, unless its key is already queued. Its only error is ErrBusy.
func (p *Pool) Add(transfer *protocol.Transfer) error {
	key := transfer.Key()
	if p.Has(key) {
		return nil
	}
	if err := p.quota.Reserve(transfer.Payer, len(transfer.Payments)); err != nil {
		return err
	}
	queue := p.queues[transfer.Payer]
	if queue == nil {
		queue = new(payerQueue)
		p.queues[transfer.Payer] = queue
		p.order = append(p.order, queue)
	}
	queue.entries = append(queue.entries, poolEntry{key: key, transfer: transfer})
	p.keys[key] = struct{}{}
	return nil
}

// Take removes and returns transfers with at most maxPayments payees in all. It stops at the first
// transfer that does not fit, which stays first: maxPayments >= protocol.MaxPayees ensures progress.
func (p *Pool) Take(maxPayments int) []*protocol.Transfer {
	var transfers []*protocol.Transfer
	for len(p.order) > 0 {
		queue := p.order[0]
		if queue.skipCount > 0 {
			queue.skipCount--
			p.order = append(p.order[1:], queue)
			continue
		}
		entry := queue.entries[0]
		payer, paymentCount := entry.transfer.Payer, len(entry.transfer.Payments)
		if paymentCount > maxPayments {
			break
		}
		maxPayments -= paymentCount
		transfers = append(transfers, entry.transfer)
		delete(p.keys, entry.key)
		p.quota.Release(payer, paymentCount)

		queue.entries[0] = poolEntry{}
		queue.entries, queue.skipCount = queue.entries[1:], paymentCount-1
		p.order = p.order[1:]
		if len(queue.entries) > 0 {
			p.order = append(p.order, queue)
		} else {
			delete(p.queues, payer)
		}
	}
	return transfers
}
