package ingress

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

const (
	// batchInterval is the shortest time between two small batches, each with one signature check and one Forward.
	batchInterval = 20 * time.Millisecond
	// invalidSignatureCost allows a peer 100 invalid signatures per second. An honest one sends none.
	invalidSignatureCost = 10 * time.Millisecond
)

var (
	errKeyPending = errors.New("a different transfer with this payer and id is pending")
	errKeyUsed    = errors.New("do not resend: the payer and id already have an outcome")
)

// admitter takes the requests for the shards that this node serves from stageVerifying to stageAdmitted.
type admitter struct {
	*table
	prover        *prover
	forwarders    []*forwarder         // By shard; nil unless this node holds it.
	timedOutTerms []protocol.TermIndex // By shard; see Service.ObserveTakeover.

	verifier         verifier
	signatureLimiter bounded.CostLimiter[protocol.ValidatorID]
	nextBatchTime    time.Duration
	isScheduled      bool
}

func (a *admitter) getForwarder(shard protocol.ShardID) *forwarder {
	if a.forwarders[shard] == nil {
		a.forwarders[shard] = &forwarder{table: a.table, shard: shard, renewWitness: a.renewWitness, timedOut: &a.timedOutTerms[shard], monitor: inclusionMonitor{environment: a.environment, shard: shard}}
		a.forwarders[shard].followTerm()
	}
	return a.forwarders[shard]
}

func (a *admitter) serveRequest(r *request) {
	if r.WatchOnly {
		a.admitVerified(r)
	} else {
		a.verifyRequest(r, a.shedLoad, a.admitVerified)
	}
}

func (a *admitter) admitVerified(r *request) {
	r.stage = stageWaiting
	a.admitIfReady(r)
}

// verifyRequest calls beforeCheck at the turn of r, ends its entries with an invalid signature, and calls onVerified.
func (a *admitter) verifyRequest(r *request, beforeCheck, onVerified func(*request)) {
	r.stage = stageVerifying
	var entries []*entry
	a.addJob(r.requester, listTransfers(r.entries), verificationJob{
		listTransfers: func() []*protocol.Transfer {
			beforeCheck(r)
			entries = slices.Collect(r.listOpenEntries())
			return listTransfers(entries)
		},
		finish: func(invalidIndices []int) {
			for _, index := range invalidIndices {
				if e := entries[index]; e.isOpen {
					a.reportFailure(e, receipt.StatusInvalid, fmt.Errorf("%w for transfer %s", protocol.ErrInvalidSignature, e.transfer.ID))
				}
			}
			onVerified(r)
		},
	})
}

// handleRelay verifies what it relays, because the leader holds the sender of a Forward responsible for it.
func (a *admitter) handleRelay(from protocol.ValidatorID, relay *Relay) error {
	forward := &relay.Forward
	if err := a.validateMessage(forward.Shard, forward.Transfers); err != nil {
		return err
	}
	weight := proposer.CountPayments(forward.Transfers)
	isAssigned := func(id protocol.ValidatorID) bool { return a.getRoot().IsAssigned(id, forward.Shard) }
	if a.View.GetUpdate() == nil || !isAssigned(from) || !isAssigned(relay.Leader) {
		return nil
	}
	onEvict := func() { forward.Transfers = nil }
	if reservation := a.reserveWeight(from, &RequestOptions{Shard: forward.Shard}, getSizeClass(forward.Transfers...), weight, onEvict); reservation != nil {
		a.addJob(requester{peer: from}, forward.Transfers, verificationJob{
			listTransfers: func() []*protocol.Transfer {
				if a.isLimited(from) {
					forward.Transfers = nil
				}
				return forward.Transfers
			},
			finish: func(invalidIndices []int) {
				reservation.Release()
				if forward.Origin = from; len(invalidIndices) == 0 && len(forward.Transfers) > 0 {
					a.Loop.Send(forward, relay.Leader)
				}
			},
		})
	}
	return nil
}

// isLimited reports whether peer has sent too many invalid signatures. The API limits this node's own clients.
func (a *admitter) isLimited(peer protocol.ValidatorID) bool {
	return peer != a.Self && a.signatureLimiter.IsExceeded(peer, a.Loop.Elapsed())
}

func (a *admitter) addJob(owner requester, transfers []*protocol.Transfer, job verificationJob) {
	a.verifier.jobs.Push(jobOwner{owner, getSizeClass(transfers...)}, verificationJob{job.listTransfers, func(invalidIndices []int) {
		a.signatureLimiter.AddCost(owner.peer, time.Duration(len(invalidIndices))*invalidSignatureCost, a.Loop.Elapsed())
		job.finish(invalidIndices)
	}}, max(proposer.CountPayments(transfers), 1))
	a.verifier.startBatch()
	a.scheduleRemainder()
}

// scheduleRemainder repeats until no job waits, because a full batch may leave too few for the next one.
func (a *admitter) scheduleRemainder() {
	if a.isScheduled || a.verifier.jobs.GetTotalWeight() == 0 {
		return
	}
	a.isScheduled = true
	a.Loop.After(max(a.nextBatchTime-a.Loop.Elapsed(), 0), func() {
		a.isScheduled, a.nextBatchTime = false, a.Loop.Elapsed()+batchInterval
		a.verifier.verifyRemainder()
		a.scheduleRemainder()
	})
}

// shedLoad answers the transfers of r that are certain to be busy. It runs before the signature check, which is
// most of the cost of a submission.
func (a *admitter) shedLoad(r *request) {
	state, final := a.View.GetCurrentState(r.Shard)
	if state == nil {
		return
	}
	root, forwarder, hasBusyDestination := a.getRoot(), a.getForwarder(r.Shard), false
	for destination := range protocol.ShardID(len(root.Shards)) {
		hasBusyDestination = hasBusyDestination || destination != r.Shard && !root.IsAcceptingCredits(destination)
	}
	for e := range r.listOpenEntries() {
		switch reason := cmp.Or(forwarder.getBackoffReason(e.transfer), forwarder.checkSendBuffer(e)); {
		case a.isLimited(r.peer):
			a.reportBusy(e, BusyNodeFull)
		case r.isCopy() && (r.peer == a.Self || isCapture(e.transfer)): // A leader's refusals must not prevent their own check.
		case reason != NotBusy:
			if !state.IsDecided(e.transfer, e.Key) && e.ValidUntil >= final.Header.Timestamp {
				forwarder.refusedCount++
				a.reportBusy(e, reason)
			}
		case hasBusyDestination && errors.Is(state.CheckAdmission(root, e.transfer), ledger.ErrDestinationBusy):
			a.reportBusy(e, BusyDestination)
		}
	}
}

// admitIfReady answers, refuses or forwards each transfer of r once this node's state reflects r.After.
func (a *admitter) admitIfReady(r *request) {
	state, final := a.View.GetCurrentState(r.Shard)
	if state == nil || a.getRoot().Slots.Version < r.SlotVersion || !isReflected(r, final) {
		return
	}
	forwarder, entries := a.getForwarder(r.Shard), slices.Collect(r.listOpenEntries())
	r.stage, r.admissionTimestamp, r.waitingEntries = stageAdmitted, a.Loop.Now(), nil
	var batch witnessBatch
	admissionErrors := make([]error, len(entries))
	if !r.WatchOnly {
		admissionErrors = state.CheckAdmissions(a.getRoot(), listTransfers(entries))
	}
	for index, e := range entries {
		switch err := admissionErrors[index]; {
		case r.stream == nil && a.getRoot().Slots.GetOwner(e.Payer) != r.Shard:
			a.finishEntry(e) // The requester learns of the slot move from the root.
		case (r.WatchOnly || err != nil) && a.prover.reportIfProvable(e, state, final): // An admissible transfer has no outcome.
		case r.WatchOnly || a.admitTransfer(e, state, err, &batch):
			a.reportPending(e)
		}
	}
	forwarder.addEntries(entries)
	a.fetchWitnesses(r, &batch)
}

func isReflected(r *request, final *protocol.HeaderProof) bool {
	header, after := &final.Header, receipt.SelectTokens(r.After, r.Shard)
	isAhead := func(token protocol.Token) bool { return !final.Reflects(token) }
	// A token that is never reflected must not hide a final status.
	isValid := func(e *entry) bool { return e.ValidUntil >= header.Timestamp }
	return header.Slots.Version >= receipt.GetSlotVersion(after) && !slices.ContainsFunc(after, isAhead) || !slices.ContainsFunc(r.entries, isValid)
}

// admitTransfer reports whether it has accepted e, for which CheckAdmission has returned err. Only the head, with the
// payer's slot, can show that a transfer is inadmissible. An older state may lack the account, so the leader then decides.
func (a *admitter) admitTransfer(e *entry, state *ledger.State, err error, batch *witnessBatch) bool {
	root := a.getRoot()
	switch {
	case slices.ContainsFunc(a.entries[e.Key], func(other *entry) bool { return other.isForwarded && other.BodyHash != e.BodyHash }):
		a.reportFailure(e, receipt.StatusRefused, errKeyPending)
	case errors.Is(err, ledger.ErrExpired): // The shard's next blocks prove whether the transfer executed in time.
	case errors.Is(err, ledger.ErrDestinationBusy):
		a.reportBusy(e, BusyDestination)
	case err == nil:
		e.isForwarded = true
	case ledger.IsBusy(err) || errors.Is(err, ledger.ErrCreditUndecided) || ledger.IsAwaitingWitness(err),
		state.Header().Height != root.GetHead(e.request.Shard).Height || !state.IsOwner(e.Payer):
		if a.needsWitness(e, state, batch) {
			return false
		}
		e.isForwarded = true
	case ledger.IsPremature(err) && root.Timestamp < e.request.admissionTimestamp:
		e.request.waitingEntries = append(e.request.waitingEntries, e)
		return false
	case errors.Is(err, ledger.ErrDuplicate):
		a.reportFailure(e, receipt.StatusRefused, errKeyUsed)
	default:
		a.reportFailure(e, receipt.StatusRefused, err)
	}
	return e.isOpen
}

// recheckWaiting judges r.waitingEntries by the head at a root block that was proposed after r arrived. An earlier
// one may lack a credit that had already settled, and a lagging node cannot tell.
func (a *admitter) recheckWaiting(r *request) {
	if len(r.waitingEntries) == 0 || r.stage != stageAdmitted || a.getRoot().Timestamp < r.admissionTimestamp {
		return
	}
	state, _ := a.View.GetCurrentState(r.Shard)
	if state == nil || state.Header().Height != a.getRoot().GetHead(r.Shard).Height && state.Header().Timestamp < r.admissionTimestamp {
		return
	}
	entries := r.waitingEntries
	r.waitingEntries = nil
	a.admitAgain(r, entries)
}

// admitAgain takes entries of r that have waited for a root block or for proofs.
func (a *admitter) admitAgain(r *request, entries []*entry) {
	state, _ := a.View.GetCurrentState(r.Shard)
	if state == nil || len(entries) == 0 {
		return // advanceRequests gives up a request that this node cannot serve.
	}
	var batch witnessBatch
	for _, e := range entries {
		if e.isOpen && a.admitTransfer(e, state, state.CheckAdmission(a.getRoot(), e.transfer), &batch) {
			a.reportPending(e)
		}
	}
	a.getForwarder(r.Shard).addEntries(entries)
	a.fetchWitnesses(r, &batch)
}
