package query

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/protocol"
)

// maxKeyWatches bounds the watches of one transfer, whose list is searched linearly.
const maxKeyWatches = 256

var (
	errKeyPending = errors.New("a different transfer with this payer and id is pending")
	errProofRate  = fmt.Errorf("%w: over %d state proofs per second", mempool.ErrBusy, time.Second/stateProofCost)
)

// watcher follows transfers on a member, from admission to a provable status.
type watcher struct {
	Config
	roots          *rootHistory
	proofAllowance allowance

	forwarder *mempool.Forwarder
	outbox    *outbox
	watches   map[protocol.TransferKey][]*watch // The open ones.
}

// watch is one task's interest in one transfer.
type watch struct {
	receipt.Subject
	task        *task
	isOpen      bool
	isForwarded bool
}

func newWatcher(config Config, roots *rootHistory, reply func(protocol.ValidatorID, host.Message)) *watcher {
	w := &watcher{
		Config: config, roots: roots, proofAllowance: allowance{},
		outbox: newOutbox(config.Loop, reply), watches: make(map[protocol.TransferKey][]*watch),
	}
	w.forwarder = mempool.NewForwarder(config.Loop, w.handleRefusal, config.OnOverdue)
	return w
}

// refuseSignatures reports the transfers of t at invalidIndices, and removes them from t.
func (w *watcher) refuseSignatures(t *task, invalidIndices []int) {
	if len(invalidIndices) == 0 {
		return
	}
	transfers := slices.Clone(t.Transfers)
	for _, index := range invalidIndices {
		cause := fmt.Errorf("%w for transfer %s", protocol.ErrInvalidSignature, transfers[index].ID)
		w.outbox.add(t, nil, NewUnprovenEvent(transfers[index].BodyHash(), receipt.StatusInvalid, cause))
		transfers[index] = nil
	}
	t.Transfers = slices.DeleteFunc(transfers, func(transfer *protocol.Transfer) bool { return transfer == nil })
}

// admitTransfers answers, refuses or starts to watch each transfer of t, whose signatures are verified.
func (w *watcher) admitTransfers(t *task, r *replica, root ledger.RootView) {
	t.watches = make([]watch, len(t.Transfers))
	for index, transfer := range r.getState().PrefetchTransfers(t.Transfers) {
		entry := &t.watches[index]
		entry.Subject, entry.task = receipt.NewSubject(transfer), t
		if t.hasMoved(root.GetSlotMap(), entry.Payer) || w.reportIfProvable(entry, r) {
			continue
		}
		if len(w.watches[entry.Key]) >= maxKeyWatches {
			w.reportRefusal(entry.task, entry.BodyHash, fmt.Errorf("%w: %d requests wait for this transfer", mempool.ErrBusy, maxKeyWatches))
			continue
		}
		if t.Operation == OperationSubmit {
			// After ErrExpired, the shard's next blocks prove whether the transfer executed in time.
			if err := w.forwardTransfer(entry, transfer, r.getState(), root); err != nil && !errors.Is(err, ledger.ErrExpired) {
				w.reportRefusal(entry.task, entry.BodyHash, err)
				continue
			}
		}
		entry.isOpen = true
		t.watchCount++
		w.watches[entry.Key] = append(w.watches[entry.Key], entry)
		if t.ReportPending {
			w.outbox.add(t, nil, Event{BodyHash: entry.BodyHash, Result: receipt.Result{Status: receipt.StatusPending}})
		}
	}
	if t.watchCount == 0 {
		t.finish()
	}
}

func (w *watcher) forwardTransfer(entry *watch, transfer *protocol.Transfer, state *ledger.State, root ledger.RootView) error {
	if other := w.findForwarded(entry.Key); other != nil && other.BodyHash != entry.BodyHash {
		return errKeyPending
	}
	err := state.CheckAdmission(root, transfer)
	if err == nil {
		err = w.forwarder.Add(entry.task.Shard, transfer)
	}
	entry.isForwarded = err == nil
	return err
}

func (w *watcher) findForwarded(key protocol.TransferKey) *watch {
	for _, entry := range w.watches[key] {
		if entry.isForwarded {
			return entry
		}
	}
	return nil
}

func (w *watcher) handleRefusal(refusal mempool.Refusal) {
	for _, entry := range slices.Clone(w.watches[refusal.Key]) {
		if entry.isForwarded && refusal.Reason != mempool.ReasonExpired {
			w.reportRefusal(entry.task, entry.BodyHash, &mempool.RefusalError{Reason: refusal.Reason, RetryAfter: refusal.RetryAfter})
			w.removeWatch(entry)
		}
	}
}

func (w *watcher) reportRefusal(t *task, bodyHash protocol.Hash, cause error) {
	status := receipt.StatusRefused
	if mempool.GetRefusalReason(cause) == mempool.ReasonBusy {
		status = receipt.StatusBusy
	}
	w.outbox.add(t, nil, NewUnprovenEvent(bodyHash, status, cause))
}

// reportOutcomes ends the watches of the transfers in a final block.
func (w *watcher) reportOutcomes(execution *ledger.Execution, final *protocol.HeaderProof) {
	for index := 0; index < len(execution.Outcomes) && len(w.watches) > 0; index++ {
		outcome := &execution.Outcomes[index]
		entries := w.watches[outcome.Key]
		if entries == nil {
			continue
		}
		delete(w.watches, outcome.Key)
		w.forwarder.Remove(outcome.Key)
		proof := &receipt.TransferProof{Outcome: *outcome, Path: execution.OutcomeTree.Prove(index)}
		for _, entry := range entries {
			if entry.IsDecidedBy(outcome, final.Header.Timestamp) {
				w.outbox.add(entry.task, final, Event{BodyHash: entry.BodyHash, Proof: proof})
			} else {
				w.reportRefusal(entry.task, entry.BodyHash, ledger.ErrDuplicate)
			}
			entry.close()
		}
	}
}

// reportFromState ends the watches of t that have expired. After a gap, which is a block whose
// outcomes were not reported or that changed the slot table, it looks up every watch in the replay table.
func (w *watcher) reportFromState(t *task, r *replica, hasGap bool) {
	for index := range t.watches {
		entry := &t.watches[index]
		if entry.isOpen && (hasGap || entry.ValidUntil < r.final.Header.Timestamp) && w.reportIfProvable(entry, r) {
			w.removeWatch(entry)
		}
	}
}

// reportIfProvable sends the last event if the transfer has an outcome or can no longer get one.
func (w *watcher) reportIfProvable(entry *watch, r *replica) bool {
	state := r.getState()
	outcome, found := state.GetOutcome(entry.Payer, entry.Key)
	if now := state.Header().Timestamp; !found && entry.ValidUntil >= now || found && entry.CanExecuteAfter(&outcome, now) {
		return false
	}
	if len(entry.task.Transfers) >= minBulkTransfers && (found && w.reportFromRecent(entry, r, &outcome) || w.refuseIfOverProofRate(entry)) {
		return true
	}
	proof, err := state.ProveOutcome(entry.Payer, entry.Key)
	if err != nil {
		return false // The block that gives the payer's slot to this shard is not yet final.
	}
	w.outbox.add(entry.task, r.final, Event{BodyHash: entry.BodyHash, Proof: &receipt.TransferProof{State: proof}})
	return true
}

// reportFromRecent reports false unless outcome is that of the watched transfer, in a recent block.
func (w *watcher) reportFromRecent(entry *watch, r *replica, outcome *protocol.Outcome) bool {
	maxAge := protocol.RootHeight(maxPeerRecentAge)
	if entry.task.peer == w.Self {
		maxAge = maxRecentAge
	}
	proof, final := r.recent.proveOutcome(outcome, w.roots.getState().Height, maxAge)
	if proof == nil || outcome.BodyHash != entry.BodyHash {
		return false
	}
	w.outbox.add(entry.task, final, Event{BodyHash: entry.BodyHash, Proof: proof})
	return true
}

// refuseIfOverProofRate reports false if the peer's allowance covers a state proof, and charges it.
func (w *watcher) refuseIfOverProofRate(entry *watch) bool {
	t := entry.task
	if !w.proofAllowance.hasCredit(t.peer, w.Loop.Elapsed()) {
		w.reportRefusal(t, entry.BodyHash, errProofRate)
		return true
	}
	w.proofAllowance.addDebt(t.peer, stateProofCost, w.Loop.Elapsed())
	return false
}

// cancelTask finishes t without reporting its open watches.
func (w *watcher) cancelTask(t *task) {
	for index := range t.watches {
		if entry := &t.watches[index]; entry.isOpen {
			w.removeWatch(entry)
		}
	}
	t.finish()
}

func (w *watcher) removeWatch(entry *watch) {
	if others := slices.DeleteFunc(w.watches[entry.Key], func(other *watch) bool { return other == entry }); len(others) > 0 {
		w.watches[entry.Key] = others
	} else {
		delete(w.watches, entry.Key)
	}
	if entry.isForwarded && w.findForwarded(entry.Key) == nil {
		w.forwarder.Remove(entry.Key)
	}
	entry.close()
}

func (entry *watch) close() {
	entry.isOpen = false
	entry.task.watchCount--
	if entry.task.watchCount == 0 {
		entry.task.finish()
	}
}
