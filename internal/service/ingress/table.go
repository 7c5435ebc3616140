package ingress

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxOpenPayments bounds the weight of all requests, and the waiting payments in a leader's Queue.
	maxOpenPayments = 1 << 18
	// maxKeyEntries bounds the entries of one class with one key, whose list is searched linearly.
	maxKeyEntries = 256
)

// stage is the progress of a request. On a node that cannot serve the shard, stageRouted follows stageVerifying.
type stage uint8

const (
	stageRouted stage = iota
	stageVerifying
	stageWaiting // For a state that reflects After.
	stageAdmitted
)

// request holds the transfers for one shard and size class from one Stream.Add call or Submit message.
type request struct {
	RequestOptions
	requester
	stream    *Stream // Nil for a Submit message.
	messageID uint64

	startTime, deadline time.Duration
	stage               stage
	entries             []*entry
	reservation         *bounded.Reservation
	weight              int
	unfinishedCount     int
	guarantee           *guarantee // Of an accepted submission of this node's client.

	admissionTimestamp protocol.Timestamp
	waitingEntries     []*entry // Until a root block from admissionTimestamp on.
	isAccepted         bool     // The requester has been told StatusPending.
}

// isUnattended reports whether this node must resend the transfers of r after a refusal, because their client has
// left in the belief that they are pending.
func (r *request) isUnattended() bool { return r.isAccepted && r.stream != nil && r.stream.isDetached }

// isCopy reports whether r has late or refused transfers, by which a member asks this node to judge the leader.
func (r *request) isCopy() bool { return r.stream == nil && r.Stream == helperStream }

// entry is one requester's interest in one transfer.
type entry struct {
	receipt.Subject
	transfer  *protocol.Transfer
	request   *request
	messageID uint64 // Of the one transmission that resends it when overdue, or 0.

	isOpen         bool                 // In the table: it has no outcome yet.
	isFinished     bool                 // It has had its last event.
	isForwarded    bool                 // It is verified and admissible.
	isProposed     bool                 // This node has executed a non-final block with it.
	isShared       bool                 // It was late, and other members have got a copy.
	checkedVersion uint32               // The forwarder's proposedVersion when isProposed was last computed.
	member         protocol.ValidatorID // The latest recipient, whose claims or relayed refusals count.
	offerTime      time.Duration        // Since when it waits for the current leader.
	firstSendTime  time.Duration        // To the current leader, or 0; see inclusionMonitor.isQueued.
	// unpaidProofCount is the number of proofs that were fetched for its payees. It becomes 0 if the transfer executes.
	unpaidProofCount  int
	windowByteCount   int                  // In table.proofWindow.
	nextWitnessHeight protocol.RootHeight  // The first at which proofs may be requested again.
	proofReservation  *bounded.Reservation // In table.witnessQuota.
}

// listOpenEntries yields the entries that are open when their turn comes.
func (r *request) listOpenEntries() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, e := range r.entries {
			if e.isOpen && !yield(e) {
				return
			}
		}
	}
}

// table holds the open transfers of this node's clients and peers, and sends their events.
type table struct {
	*environment
	entries      map[protocol.TransferKey][]*entry
	requests     []*request // In arrival order. A finished one stays until the next scan.
	quota        *bounded.Quota
	outbox       outbox
	hints        retryHints
	guarantees   guaranteeTable
	proofBudget  proofBudget
	witnessQuota *bounded.Quota
	proofWindow  proofWindow
}

func newTable(env *environment) *table {
	return &table{
		environment: env, entries: make(map[protocol.TransferKey][]*entry), quota: bounded.NewEvictingQuota(maxOpenPayments),
		outbox: outbox{loop: env.Loop, pending: make(map[outboxKey]*Notification)}, guarantees: newGuaranteeTable(),
		proofBudget: proofBudget{environment: env}, witnessQuota: bounded.NewQuota(maxWitnessBytes), proofWindow: newProofWindow(),
	}
}

// addRequest opens an entry for each transfer that r's stream does not already wait for, or answers busy.
func (t *table) addRequest(r *request, transfers []*protocol.Transfer) {
	r.weight = 1 + len(r.After)
	storage := make([]entry, len(transfers))
	for index, transfer := range transfers {
		e := &storage[index]
		*e = entry{Subject: receipt.NewSubject(transfer), transfer: transfer, request: r, member: t.Self}
		if other := t.findEntry(r.stream != nil, r.peer, r.Stream, e.Key, e.BodyHash); other == nil || other.request.Shard != r.Shard {
			e.isOpen, t.entries[e.Key], r.entries = true, append(t.entries[e.Key], e), append(r.entries, e)
		}
		r.weight += transfer.GetWeight() // storage also keeps an ignored copy.
	}
	r.unfinishedCount = len(r.entries)
	if r.stream != nil {
		r.stream.unfinishedCount += len(r.entries)
	}
	if len(r.entries) > 0 && (r.stream == nil || r.stream.unfinishedCount <= MaxStreamTransfers) {
		r.reservation = t.reserveWeight(r.peer, &r.RequestOptions, getSizeClass(transfers...), r.weight, func() { t.evictRequest(r) })
	}
	hasCapacity := r.reservation != nil || r.guarantee != nil
	if hasCapacity && len(r.entries) > 0 {
		r.guarantee.addUse()
		t.requests = append(t.requests, r)
	}
	for e := range r.listOpenEntries() {
		if !hasCapacity {
			t.reportBusy(e, BusyNodeFull)
		} else {
			t.limitSimilarEntries(e)
		}
	}
}

// reserveWeight returns nil if the client at peer has its share. Each shard and size class is a separate flow, so that
// neither a stalled shard nor large transfers take all of that share.
func (t *table) reserveWeight(peer protocol.ValidatorID, options *RequestOptions, class sizeClass, weight int, onEvict func()) *bounded.Reservation {
	flow := uint64(options.Shard)<<32 | uint64(class)
	reservation, _ := t.quota.Reserve(weight, onEvict, query.GetQuotaPath(t.Self, peer, options.Client, flow)...)
	return reservation
}

// evictRequest ends r for a requester that holds less, and frees its memory although queues may still refer to r.
// A request with a guarantee continues within that.
func (t *table) evictRequest(r *request) {
	if r.guarantee != nil {
		return
	}
	for _, e := range r.entries {
		if e.isOpen {
			t.reportBusy(e, BusyNodeFull)
		} else if !e.isFinished {
			t.reportFailure(e, receipt.StatusUnknown, fmt.Errorf("%w: %s", query.ErrBusy, BusyNodeFull))
		}
	}
	r.entries, r.After = nil, nil
}

// limitSimilarEntries enforces maxKeyEntries for the key of e, by ending the newest entry of the earliest client with
// the most, at the peer with the most. It separates peers from this node's clients and watches from submissions, and
// keeps each client's newest entry with a guarantee.
func (t *table) limitSimilarEntries(e *entry) {
	if len(t.entries[e.Key]) <= maxKeyEntries {
		return
	}
	similar := slices.DeleteFunc(slices.Clone(t.entries[e.Key][:slices.Index(t.entries[e.Key], e)+1]), func(other *entry) bool {
		return other.request.WatchOnly != e.request.WatchOnly || (other.request.stream == nil) != (e.request.stream == nil)
	})
	if len(similar) <= maxKeyEntries {
		return
	}
	getClient := func(other *entry) requester { return requester{other.request.peer, other.request.Client} }
	peerCounts, clientCounts, guaranteed := make(map[protocol.ValidatorID]int), make(map[requester]int), make(map[requester]*entry)
	for _, other := range similar {
		peerCounts[other.request.peer]++
		if clientCounts[getClient(other)]++; other.request.guarantee != nil {
			guaranteed[getClient(other)] = other
		}
	}
	hasMore := func(a, b requester) bool {
		return cmp.Or(peerCounts[a.peer]-peerCounts[b.peer], clientCounts[a]-clientCounts[b]) > 0
	}
	var excess *entry
	for _, other := range similar {
		if client := getClient(other); other != guaranteed[client] && (excess == nil || client == getClient(excess) || hasMore(client, getClient(excess))) {
			excess = other
		}
	}
	if excess != nil {
		t.reportBusy(excess, BusyNodeFull)
	}
}

func (t *table) listAdmittedRequests(shard protocol.ShardID) []*request {
	return slices.DeleteFunc(slices.Clone(t.requests), func(r *request) bool { return r.Shard != shard || r.stage != stageAdmitted })
}

// findEntry returns the open entry of a peer's stream, or nil. isLocal selects the streams of this node's clients.
func (t *table) findEntry(isLocal bool, peer protocol.ValidatorID, stream uint64, key protocol.TransferKey, bodyHash protocol.Hash) *entry {
	for _, e := range t.entries[key] {
		if r := e.request; e.BodyHash == bodyHash && r.Stream == stream && r.peer == peer && (r.stream != nil) == isLocal {
			return e
		}
	}
	return nil
}

// closeEntry removes e from the table. A committed transfer then waits for its settlement.
func (t *table) closeEntry(e *entry) {
	if !e.isOpen {
		return
	}
	e.isOpen = false
	t.chargeUnpaidProofs(e)
	t.releaseWitness(e)
	if others := slices.DeleteFunc(t.entries[e.Key], func(other *entry) bool { return other == e }); len(others) > 0 {
		t.entries[e.Key] = others
	} else {
		delete(t.entries, e.Key)
	}
}

// chargeUnpaidProofs keeps a client from making validators fetch proofs at no cost.
func (t *table) chargeUnpaidProofs(e *entry) {
	if e.unpaidProofCount > 0 {
		t.proofBudget.chargeProofs(e.request, false, e.unpaidProofCount)
		e.unpaidProofCount = 0
	}
}

func (t *table) finishEntry(e *entry) {
	t.closeEntry(e)
	r := e.request
	e.isFinished = true
	if r.stream != nil {
		r.stream.unfinishedCount--
	}
	if r.unfinishedCount--; r.unfinishedCount == 0 {
		r.reservation.Release()
		r.guarantee.endUse()
	}
}

// reportEvent sends event, whose Result must be set for a local stream, to the requester of e.
func (t *table) reportEvent(e *entry, final *protocol.HeaderProof, event Event) {
	if event.Status == receipt.StatusPending && !t.guarantees.coverRequest(e.request) {
		return // The client keeps waiting, or resends.
	}
	event.Key, event.BodyHash = e.Key, e.BodyHash
	event.RetryAfter = t.hints.observeEvent(&event, t.getRetryDelay(event.BusyReason), t.Loop.Elapsed())
	t.outbox.addEvent(e.request, final, event)
	switch stream := e.request.stream; {
	case event.Status == receipt.StatusPending:
		e.request.isAccepted = true
	case event.Status == receipt.StatusCommitted && !stream.options.EndAtCommit:
		t.closeEntry(e)
		stream.service.settlement.addEntry(e, event.Tokens)
	default:
		t.finishEntry(e)
	}
}

// getRetryDelay returns the time in which a block frees capacity, or in which one of the payee's committee becomes final.
func (env *environment) getRetryDelay(reason BusyReason) time.Duration {
	if reason == BusyDestination {
		return delayTargetRounds * env.Parameters.RootInterval
	}
	return env.Parameters.BlockInterval
}

// reportPending tells the requester of e, once for each request, that this node has accepted it.
func (t *table) reportPending(e *entry) {
	if r := e.request; r.ReportPending && !r.isAccepted {
		t.reportEvent(e, nil, Event{Result: receipt.Result{Status: receipt.StatusPending}})
	}
}

func (t *table) reportBusy(e *entry, reason BusyReason) {
	t.reportEvent(e, nil, Event{Result: receipt.Result{Status: receipt.StatusBusy, Reason: reason.String()}, BusyReason: reason})
}

func (t *table) reportFailure(e *entry, status receipt.Status, cause error) {
	t.reportEvent(e, nil, newFailureEvent(status, cause))
}

func newFailureEvent(status receipt.Status, cause error) Event {
	return Event{Result: receipt.Result{Status: status, Reason: receipt.SanitizeReason(cause.Error())}}
}
