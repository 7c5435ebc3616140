package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/internal/mempool"
	"github.com/salvora/salvora/protocol"
)

// maxUnverifiedPayments bounds the sum of payees of the transfers in an admissionQueue.
const maxUnverifiedPayments = mempool.MaxPoolPayments

// admissionQueue verifies forwarded transfers off the loop, one batch at a time, and adds them to a
// leader's pool. A new leader gets a stalled shard's whole backlog from each forwarder. If votes waited
// behind its verification, the term would time out, and the next leader would get a larger backlog.
type admissionQueue struct {
	*environment
	queue    *transferQueue
	getState func() *ledger.State // May return nil while the leader catches up; Build checks admission again.

	quota      *mempool.Quota[protocol.ValidatorID]
	forwarders map[protocol.ValidatorID]*forwarder
	order      []*forwarder // Those with transfers; the first is served next.
	isBusy     bool
}

// forwarder holds the unverified transfers from one validator.
type forwarder struct {
	id        protocol.ValidatorID
	transfers []*protocol.Transfer
	// fault is set by an invalid signature, which an honest validator never forwards. It refuses the
	// validator's transfers for the rest of the term.
	fault error
}

func newAdmissionQueue(env *environment, queue *transferQueue, getState func() *ledger.State) *admissionQueue {
	return &admissionQueue{
		environment: env,
		queue:       queue,
		getState:    getState,
		quota:       mempool.NewQuota[protocol.ValidatorID]("peer", maxUnverifiedPayments),
		forwarders:  make(map[protocol.ValidatorID]*forwarder),
	}
}

// addTransfers drops the transfers that exceed the sender's quota, which the sender will resend.
func (q *admissionQueue) addTransfers(from protocol.ValidatorID, transfers []*protocol.Transfer) error {
	if q.forwarders[from] == nil {
		q.forwarders[from] = &forwarder{id: from}
	}
	sender := q.forwarders[from]
	defer q.verifyNextBatch()
	for _, transfer := range transfers {
		if err := transfer.Validate(q.network); err != nil {
			return fmt.Errorf("forwarded transfer %s: %w", transfer.ID, err)
		}
		if sender.fault != nil || q.quota.Reserve(from, len(transfer.Payments)) != nil {
			break
		}
		if len(sender.transfers) == 0 {
			q.order = append(q.order, sender)
		}
		sender.transfers = append(sender.transfers, transfer)
	}
	return sender.fault
}

// discardTransfers ends the queue's work when its term has ended.
func (q *admissionQueue) discardTransfers() { q.order = nil }

func (q *admissionQueue) verifyNextBatch() {
	if q.isBusy || len(q.order) == 0 {
		return
	}
	q.isBusy = true
	sender, batch := q.takeBatch()
	var invalid []int
	q.Loop.RunBackground(func() { invalid = protocol.VerifySignatures(batch) }, func() {
		if len(invalid) > 0 {
			sender.fault = fmt.Errorf("forwarded transfer %s: %w", batch[invalid[0]].ID, protocol.ErrInvalidSignature)
		}
		now := q.Loop.Elapsed()
		for _, transfer := range batch {
			if sender.fault == nil {
				q.queue.pool.Add(transfer, now)
			} else {
				q.queue.pool.Release(transfer)
			}
		}
		q.isBusy = false
		q.verifyNextBatch()
	})
}

// takeBatch dequeues the next forwarder's oldest transfers. It returns those for which it has reserved
// capacity, and refuses the others unverified.
func (q *admissionQueue) takeBatch() (sender *forwarder, batch []*protocol.Transfer) {
	sender, q.order = q.order[0], q.order[1:]
	count, state := min(len(sender.transfers), mempool.MaxForwardTransfers), q.getState()
	var refusals []mempool.Refusal
	for _, transfer := range sender.transfers[:count] {
		q.quota.Release(sender.id, len(transfer.Payments))
		key := transfer.Key()
		if sender.fault != nil || q.queue.pool.Has(key) {
			continue
		}
		var err error
		if state != nil {
			err = state.CheckAdmission(q.root, transfer)
		}
		if errors.Is(err, ledger.ErrDuplicate) {
			continue // Its block may never become final, so the forwarder must keep it.
		}
		if err != nil {
			refusals = append(refusals, mempool.Refusal{Key: key, Reason: mempool.GetRefusalReason(err)})
		} else if refusal := q.queue.reserveCapacity(transfer); refusal != nil {
			refusals = append(refusals, mempool.Refusal{Key: key, Reason: refusal.Reason, RetryAfter: refusal.RetryAfter})
		} else {
			batch = append(batch, transfer)
		}
	}
	if len(refusals) > 0 {
		q.Loop.Send(&mempool.Refuse{Refusals: refusals}, sender.id)
	}
	if sender.transfers = slices.Delete(sender.transfers, 0, count); len(sender.transfers) > 0 {
		q.order = append(q.order, sender)
	}
	return sender, batch
}
