package mempool

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// MaxForwarderPayments bounds the sum of payees of the transfers in a Forwarder.
	MaxForwarderPayments = 1 << 17
	// coalesceDelay is the shortest time between two messages with new transfers for one shard.
	coalesceDelay = 20 * time.Millisecond
	// resendInterval exceeds the usual time to finality, so a healthy network sees few repeats.
	resendInterval = 2 * time.Second
	// scanInterval is the period at which a shard's entries are checked for resending and expiry.
	scanInterval = resendInterval / 4
	// maxRetention ends an entry's life by the monotonic clock, in case the wall clock steps back.
	maxRetention = 2 * protocol.MaxValidity
)

// Forwarder sends the transfers that this validator accepted to their shards' leaders. It resends
// each until the caller removes it, the leader refuses it or it expires, because messages are lost
// and a forced term change drops non-final blocks.
type Forwarder struct {
	loop       host.Host
	onRefusal  func(Refusal)
	onOverdue  func(protocol.ShardID, *protocol.Transfer)
	entries    map[protocol.TransferKey]*forwardEntry
	routes     map[protocol.ShardID]*route
	shardQuota *Quota[protocol.ShardID] // keeps a stalled shard from taking all capacity
}

type forwardEntry struct {
	transfer *protocol.Transfer // nil once removed
	route    *route
	addTime  time.Duration
	dueTime  time.Duration // of the next transmission; 0 before the first one to the current leader
}

// route is the forwarding state of one shard.
type route struct {
	shard      protocol.ShardID
	term       protocol.TermNumber
	leader     protocol.ValidatorID
	hasLeader  bool
	nextReport time.Duration            // of an overdue transfer
	payerQuota *Quota[protocol.Address] // divides the most that shardQuota gives one shard
	entries    []*forwardEntry          // in arrival order; a scan is scheduled while it is not empty
	unsent     []*forwardEntry          // a transmission is scheduled while it is not empty
	nextSend   time.Duration            // of unsent

	backoff      backoff
	refusedCount uint32 // by backoff, since the last Forward
}

// NewForwarder returns a Forwarder that runs on loop and handles Refuse messages there. It calls
// onRefusal after it has removed a transfer that the leader refused. It calls onOverdue with a sample
// of the transfers that a leader has refused, or left unresolved for resendInterval.
func NewForwarder(loop host.Host, onRefusal func(Refusal), onOverdue func(protocol.ShardID, *protocol.Transfer)) *Forwarder {
	f := &Forwarder{
		loop:       loop,
		onRefusal:  onRefusal,
		onOverdue:  onOverdue,
		entries:    make(map[protocol.TransferKey]*forwardEntry),
		routes:     make(map[protocol.ShardID]*route),
		shardQuota: NewQuota[protocol.ShardID]("shard", MaxForwarderPayments),
	}
	host.Handle(loop, f.handleRefuse)
	return f
}

// Len returns the number of unresolved transfers.
func (f *Forwarder) Len() int { return len(f.entries) }

// CheckBackoff returns a *RefusalError while a retry hint of the leader of shard applies to a new transfer.
// It calls isResolved only then; a resolved transfer is not new.
func (f *Forwarder) CheckBackoff(shard protocol.ShardID, transfer *protocol.Transfer, isResolved func() bool) error {
	r := f.getRoute(shard)
	err := r.backoff.checkPayer(transfer.Payer, f.loop.Elapsed())
	if err == nil || f.entries[transfer.Key()] != nil || isResolved() {
		return nil
	}
	r.refusedCount++
	return err
}

// Add starts forwarding a validated transfer to the leader of shard, unless a transfer with its key
// is already being forwarded. Its only error is ErrBusy.
func (f *Forwarder) Add(shard protocol.ShardID, transfer *protocol.Transfer) error {
	key, paymentCount := transfer.Key(), len(transfer.Payments)
	if f.entries[key] != nil {
		return nil
	}
	if err := f.shardQuota.Reserve(shard, paymentCount); err != nil {
		return err
	}
	r := f.getRoute(shard)
	if err := r.payerQuota.Reserve(transfer.Payer, paymentCount); err != nil {
		f.shardQuota.Release(shard, paymentCount)
		return err
	}
	if len(r.entries) == 0 {
		f.scheduleScan(r)
	}
	if len(r.unsent) == 0 {
		f.loop.After(max(r.nextSend-f.loop.Elapsed(), 0), func() {
			f.sendDueEntries(r, r.unsent)
			r.unsent, r.nextSend = nil, f.loop.Elapsed()+coalesceDelay
		})
	}
	entry := &forwardEntry{transfer: transfer, route: r, addTime: f.loop.Elapsed()}
	f.entries[key] = entry
	r.entries, r.unsent = append(r.entries, entry), append(r.unsent, entry)
	return nil
}

// Remove stops forwarding the transfer with the key, if there is one.
func (f *Forwarder) Remove(key protocol.TransferKey) {
	entry := f.entries[key]
	if entry == nil {
		return
	}
	delete(f.entries, key)
	paymentCount := len(entry.transfer.Payments)
	entry.route.payerQuota.Release(entry.transfer.Payer, paymentCount)
	f.shardQuota.Release(entry.route.shard, paymentCount)
	entry.transfer = nil
}

// SetLeader names the validator that takes shard's transfers. A new term gets all unresolved ones.
func (f *Forwarder) SetLeader(shard protocol.ShardID, term protocol.TermNumber, leader protocol.ValidatorID) {
	r := f.getRoute(shard)
	if r.hasLeader && term <= r.term {
		return
	}
	r.term, r.leader, r.hasLeader = term, leader, true
	for _, entry := range r.entries {
		entry.dueTime = 0
	}
	f.sendDueEntries(r, r.entries)
}

func (f *Forwarder) getRoute(shard protocol.ShardID) *route {
	r := f.routes[shard]
	if r == nil {
		r = &route{shard: shard, payerQuota: NewQuota[protocol.Address]("payer", MaxForwarderPayments/2)}
		f.routes[shard] = r
	}
	return r
}

func (f *Forwarder) scheduleScan(r *route) {
	f.loop.After(scanInterval, func() {
		now, elapsed := f.loop.Now(), f.loop.Elapsed()
		r.backoff.removeExpired(elapsed)
		r.entries = slices.DeleteFunc(r.entries, func(entry *forwardEntry) bool {
			if entry.transfer != nil && (entry.transfer.ValidUntil < now || elapsed-entry.addTime > maxRetention) {
				f.Remove(entry.transfer.Key())
			}
			return entry.transfer == nil
		})
		if len(r.entries) > 0 {
			f.sendDueEntries(r, r.entries)
			f.scheduleScan(r)
		}
	})
}

// sendDueEntries limits a message to one block's payments, which keeps it under MaxMessageSize.
func (f *Forwarder) sendDueEntries(r *route, entries []*forwardEntry) {
	if !r.hasLeader {
		return
	}
	elapsed := f.loop.Elapsed()
	message, paymentCount := &Forward{Shard: r.shard}, 0
	for _, entry := range entries {
		if entry.transfer == nil || entry.dueTime > elapsed {
			continue
		}
		if entry.dueTime > 0 {
			f.reportOverdue(entry)
		}
		entry.dueTime = elapsed + resendInterval
		message.Transfers = append(message.Transfers, entry.transfer)
		paymentCount += len(entry.transfer.Payments)
		if len(message.Transfers) == MaxForwardTransfers || paymentCount > protocol.MaxBlockPayments-protocol.MaxPayees {
			f.sendMessage(r, message)
			message, paymentCount = &Forward{Shard: r.shard}, 0
		}
	}
	if len(message.Transfers) > 0 {
		f.sendMessage(r, message)
	}
}

func (f *Forwarder) sendMessage(r *route, message *Forward) {
	message.RefusedCount, r.refusedCount = r.refusedCount, 0
	f.loop.Send(message, r.leader)
}

func (f *Forwarder) reportOverdue(entry *forwardEntry) {
	if r := entry.route; f.loop.Elapsed() >= r.nextReport {
		r.nextReport = f.loop.Elapsed() + coalesceDelay
		f.onOverdue(r.shard, entry.transfer)
	}
}

func (f *Forwarder) handleRefuse(from protocol.ValidatorID, message *Refuse) error {
	for _, refusal := range message.Refusals {
		// A duplicate may be in a block that never becomes final, and a validator may not have seen the
		// root block that makes it the leader yet: both need a later retransmission.
		if refusal.Reason == ReasonDuplicate || refusal.Reason == ReasonNotLeader {
			continue
		}
		if entry := f.entries[refusal.Key]; entry != nil && entry.route.hasLeader && entry.route.leader == from {
			f.reportOverdue(entry)
			entry.route.backoff.addRefusal(entry.transfer.Payer, refusal, f.loop.Elapsed())
			f.Remove(refusal.Key)
			f.onRefusal(refusal)
		}
	}
	return nil
}
