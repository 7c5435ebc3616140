package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxUnverifiedPayments bounds the sum of payees of the transfers in an admissionQueue.
	maxUnverifiedPayments = mempool.MaxPoolPayments
	// minBackgroundBatch transfers cost a third as much per signature as those of one Forward under load.
	// Fewer wait for verifyRemainder.
	minBackgroundBatch = 512
)

// admissionQueue verifies forwarded transfers off the loop, one batch at a time, and adds them to a
// leader's pool. A new leader gets a stalled shard's whole backlog from each forwarder. If votes waited
// behind its verification, the term would time out, and the next leader would get a larger backlog.
type admissionQueue struct {
	*environment
	queue    *transferQueue
	getState func() *ledger.State // May return nil while the leader catches up; Build checks admission again.

	quota         *mempool.Quota[protocol.ValidatorID]
	forwarders    map[protocol.ValidatorID]*forwarder
	order         []*forwarder // Those with transfers; the first is served next.
	transferCount int
	isBusy        bool
	// reservedCredits counts the payments admitted since the latest block. A burst beyond a credit window would
	// otherwise enter the pool, and take the other transfers' room in blocks that cannot hold it.
	reservedCredits ledger.CreditCounts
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

		reservedCredits: ledger.CreditCounts{},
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
		q.transferCount++
	}
	return sender.fault
}

// discardTransfers ends the queue's work when its term has ended.
func (q *admissionQueue) discardTransfers() { q.order, q.transferCount = nil, 0 }

func (q *admissionQueue) verifyNextBatch() {
	if q.isBusy || q.transferCount < minBackgroundBatch {
		return
	}
	q.isBusy = true
	batch, senders := q.takeBatch()
	var invalidIndices []int
	q.Loop.RunBackground(func() { invalidIndices = compute.GetEngine(q.Loop).VerifyTransfers(batch) }, func() {
		q.admitBatch(batch, senders, invalidIndices)
		q.isBusy = false
		q.verifyNextBatch()
	})
}

// verifyRemainder verifies, on the loop, the transfers that are too few for a background batch. The leader
// calls it at each tick and before each block, so waiting for a batch delays no transfer.
func (q *admissionQueue) verifyRemainder() {
	if !q.isBusy && q.transferCount > 0 {
		batch, senders := q.takeBatch()
		q.admitBatch(batch, senders, compute.GetEngine(q.Loop).VerifyTransfers(batch))
	}
}

func (q *admissionQueue) admitBatch(batch []*protocol.Transfer, senders []*forwarder, invalidIndices []int) {
	for _, index := range invalidIndices {
		senders[index].fault = fmt.Errorf("forwarded transfer %s: %w", batch[index].ID, protocol.ErrInvalidSignature)
	}
	now := q.Loop.Elapsed()
	for index, transfer := range batch {
		if senders[index].fault == nil {
			q.queue.pool.Add(transfer, senders[index].id, now)
		} else {
			q.queue.pool.Release(transfer)
		}
	}
}

// takeBatch serves forwarders in turn, and returns their admissible transfers with the sender of each.
func (q *admissionQueue) takeBatch() (batch []*protocol.Transfer, senders []*forwarder) {
	for remainingCount := max(q.transferCount-mempool.MaxForwardTransfers, 0); q.transferCount > remainingCount; {
		sender, transfers := q.takeNextForwarder()
		batch, senders = append(batch, transfers...), append(senders, slices.Repeat([]*forwarder{sender}, len(transfers))...)
	}
	return batch, senders
}

// takeNextForwarder dequeues the next forwarder's oldest transfers. It returns those for which it has reserved
// capacity, and refuses the others unverified.
func (q *admissionQueue) takeNextForwarder() (sender *forwarder, batch []*protocol.Transfer) {
	sender, q.order = q.order[0], q.order[1:]
	count, state := min(len(sender.transfers), mempool.MaxForwardTransfers), q.getState()
	q.transferCount -= count
	var refusals []mempool.Refusal
	for _, transfer := range state.PrefetchTransfers(sender.transfers[:count]) {
		q.quota.Release(sender.id, len(transfer.Payments))
		key := transfer.Key()
		if sender.fault != nil || q.queue.pool.Has(key) {
			continue
		}
		var err error
		if state != nil {
			err = state.ReserveAdmission(q.root, transfer, q.reservedCredits)
		}
		if errors.Is(err, ledger.ErrDuplicate) {
			continue // Its block may never become final, so the forwarder must keep it.
		}
		if err != nil {
			refusals = append(refusals, mempool.Refusal{Key: key, Reason: mempool.GetRefusalReason(err)})
		} else if refusal := q.queue.reserveCapacity(transfer); refusal != nil {
			q.reservedCredits.ReleaseTransfer(q.root.Slots.SlotTable, transfer)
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
