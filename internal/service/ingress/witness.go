package ingress

import (
	"errors"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxWitnessBytes bounds the proofs that a node has requested or holds for open transfers.
	maxWitnessBytes = 160 << 20
	// requestedProofBytes is reserved for a proof until it arrives. Payers can make one of absence over 200 times as large.
	requestedProofBytes = 5 << 10
)

// pendingWitness collects the proofs for one entry, which may come from several shards.
type pendingWitness struct {
	*entry
	proofs       []*protocol.PayeeProof
	missingCount int
	// byteCount is the size of proofs, and reservedCount that of entry.proofReservation.
	byteCount, reservedCount int
	// isOutdated says that a payee is absent at a root block from before the request's arrival. Its first credit may
	// have settled in between.
	isOutdated bool
	err        error
}

// witnessBatch groups the payees of one request's entries by shard, and asks for each payee once.
type witnessBatch struct {
	payees  [][]protocol.Address // By shard.
	waiters map[protocol.Address][]*pendingWitness
}

// needsWitness reports whether the transfer of e lacks a usable proof of a payee, and adds e to batch if so.
func (a *admitter) needsWitness(e *entry, state *ledger.State, batch *witnessBatch) bool {
	root := a.getRoot()
	payees, isComplete := state.ListWitnessPayees(root, e.transfer)
	if isComplete {
		return false
	}
	if len(payees) > 0 && root.Height < e.nextWitnessHeight { // Another request would get the same unusable proofs.
		e.request.waitingEntries = append(e.request.waitingEntries, e)
		return true
	}
	a.releaseWitness(e)
	if len(payees) == 0 {
		return false
	}
	if !a.proofWindow.reserveBytes(e, len(payees)*requestedProofBytes) {
		a.getForwarder(e.request.Shard).refuseEntry(e, BusyPayerOverShare)
		return true
	}
	if !a.proofBudget.isExceeded(e.request, false) {
		a.reserveWitness(e, len(payees)*requestedProofBytes)
	}
	if e.proofReservation == nil {
		a.getForwarder(e.request.Shard).refuseEntry(e, BusyNodeFull)
		return true
	}
	e.nextWitnessHeight = root.Height + 1
	if batch.waiters == nil {
		*batch = witnessBatch{make([][]protocol.Address, len(root.Shards)), make(map[protocol.Address][]*pendingWitness)}
	}
	pending := &pendingWitness{entry: e, missingCount: len(payees), reservedCount: len(payees) * requestedProofBytes}
	for _, payee := range payees {
		if shard := root.Slots.GetOwner(payee); batch.waiters[payee] == nil {
			batch.payees[shard] = append(batch.payees[shard], payee)
		}
		batch.waiters[payee] = append(batch.waiters[payee], pending)
	}
	return true
}

// fetchWitnesses admits each entry of batch again once its proofs have arrived, so a slow shard delays only its own payees.
func (a *admitter) fetchWitnesses(r *request, batch *witnessBatch) {
	for shard, shardPayees := range batch.payees {
		for payees := range slices.Chunk(shardPayees, protocol.MaxPayees) {
			a.View.ProvePayees(a.getCaller(r), protocol.ShardID(shard), payees, func(proved *query.ProvedPayees, err error) {
				completed := a.addProofs(r, batch, payees, proved, err)
				a.Loop.Post(func() { a.attachWitnesses(r, completed) }) // An error may come before ProvePayees returns.
			})
		}
	}
}

// reserveWitness replaces the reservation of e, which becomes nil beyond its client's share of maxWitnessBytes.
func (t *table) reserveWitness(e *entry, byteCount int) {
	e.proofReservation.Release()
	e.proofReservation, _ = t.witnessQuota.Reserve(byteCount, nil, uint64(t.getCaller(e.request).ID))
}

// releaseWitness frees the proofs of e, and their share of maxWitnessBytes.
func (t *table) releaseWitness(e *entry) {
	t.proofWindow.setBytes(e, 0)
	e.proofReservation.Release()
	e.proofReservation = nil
	if e.transfer.Witness != nil {
		e.transfer = e.transfer.WithWitness()
	}
}

// getCaller gives each peer one share of this node's reads and witnesses, because it could invent clients.
func (t *table) getCaller(r *request) query.Caller {
	if r.peer != t.Self {
		return query.Caller{ID: ^query.ClientID(r.peer)}
	}
	return query.Caller{ID: r.Client}
}

// addProofs takes the result of one read, and returns the witnesses that wait for no other.
func (t *table) addProofs(r *request, b *witnessBatch, payees []protocol.Address, proved *query.ProvedPayees, err error) (completed []*pendingWitness) {
	for index, payee := range payees {
		var size int
		if err == nil {
			size = codec.MeasureSize(proved.Proofs[index])
		}
		for _, pending := range b.waiters[payee] {
			pending.missingCount--
			if err != nil {
				pending.err = err
			} else {
				proof := proved.Proofs[index]
				pending.isOutdated = pending.isOutdated || !proof.Exists && proved.Final.Root.Header.Timestamp < r.admissionTimestamp
				t.addProof(pending, proof, size)
			}
			if pending.missingCount == 0 {
				completed = append(completed, pending)
			}
		}
	}
	return completed
}

// addProof extends the reservation of pending to the true size of its proofs, or else drops them.
func (t *table) addProof(pending *pendingWitness, proof *protocol.PayeeProof, size int) {
	pending.proofs, pending.byteCount = append(pending.proofs, proof), pending.byteCount+size
	if pending.proofReservation != nil && pending.byteCount > pending.reservedCount {
		pending.reservedCount = pending.byteCount + pending.missingCount*requestedProofBytes
		t.reserveWitness(pending.entry, pending.reservedCount)
	}
	if pending.proofReservation == nil {
		pending.err = query.ErrBusy
		clear(pending.proofs) // Their number still counts as unpaid.
	}
}

func (a *admitter) attachWitnesses(r *request, completed []*pendingWitness) {
	var entries []*entry
	state, _ := a.View.GetCurrentState(r.Shard)
	for _, pending := range completed {
		e := pending.entry
		switch e.unpaidProofCount += len(pending.proofs); {
		case !e.isOpen:
			a.chargeUnpaidProofs(e)
		case e.isForwarded || r.stage != stageAdmitted || a.forwarders[r.Shard] == nil || state == nil:
		case errors.Is(pending.err, query.ErrBusy):
			a.forwarders[r.Shard].refuseEntry(e, BusyNodeFull)
		case pending.err != nil:
			a.forwarders[r.Shard].refuseEntry(e, BusyDestination)
		case pending.isOutdated:
			r.waitingEntries = append(r.waitingEntries, e)
		default:
			e.transfer = state.AttachProofs(e.transfer, pending.proofs)
			if reason := a.checkWitnessSize(e, len(pending.proofs)); reason != NotBusy {
				e.unpaidProofCount += pending.byteCount / requestedProofBytes
				a.releaseWitness(e)
				a.forwarders[r.Shard].refuseEntry(e, reason)
			} else {
				entries = append(entries, e)
			}
		}
	}
	a.admitAgain(r, entries)
	a.recheckWaiting(r)
}

// checkWitnessSize puts the true size of the witness of e in the window. One that is far larger than requested must pass the
// window again, because payers can inflate a proof of absence with credits to its inbox bucket.
func (t *table) checkWitnessSize(e *entry, proofCount int) BusyReason {
	size := e.transfer.Witness.GetSize()
	t.proofWindow.setBytes(e, 0)
	switch {
	case e.transfer.GetWeight() > protocol.MaxTransferWeight: // The bucket empties within a few blocks.
		return BusyDestination
	case size > 2*proofCount*requestedProofBytes && !t.proofWindow.isOpen(e, size):
		return BusyPayerOverShare
	case proofCount > 1 || size > maxLightProofBytes:
		t.proofWindow.setBytes(e, size)
	}
	return NotBusy
}

// renewWitness takes an entry that the leader could not execute. It reports whether this node's state shows the witness
// as the cause, and then admits the entry again.
func (a *admitter) renewWitness(e *entry) bool {
	state, _ := a.View.GetCurrentState(e.request.Shard)
	if state == nil {
		return false
	}
	if _, isComplete := state.ListWitnessPayees(a.getRoot(), e.transfer); isComplete {
		return false
	}
	e.isForwarded = false
	a.admitAgain(e.request, []*entry{e})
	return true
}
