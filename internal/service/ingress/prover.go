package ingress

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

// A state proof takes about 4 kB. Thousands for one resend would fill a member's uplink and delay its votes,
// so a request with at least minBulkTransfers gets paths into recent blocks, and few state proofs.
const minBulkTransfers = 8

// prover reports the statuses that this node's final states prove.
type prover struct {
	*table
	recent []recentBlocks // By shard.
}

// observeBlock reports the transfers that a final block holds or leaves expired. After a gap, it looks up
// every transfer in the replay table.
func (p *prover) observeBlock(execution *ledger.Execution, final *protocol.HeaderProof, hasGap bool) {
	p.recent[final.Header.Shard].addBlock(execution, final)
	for index := 0; index < len(execution.Outcomes) && len(p.entries) > 0; index++ {
		outcome := &execution.Outcomes[index]
		for _, e := range slices.Clone(p.entries[outcome.Key]) {
			if e.IsDecidedBy(outcome, final.Header.Timestamp) {
				if e.BodyHash == outcome.BodyHash {
					e.unpaidProofCount = 0
				}
				p.reportProof(e, final, &receipt.TransferProof{Outcome: *outcome, Path: execution.OutcomeTree.Prove(index)})
			} else {
				p.reportFailure(e, receipt.StatusRefused, errKeyUsed)
			}
		}
	}
	for _, r := range p.listAdmittedRequests(final.Header.Shard) {
		for e := range r.listOpenEntries() {
			if hasGap || e.ValidUntil < final.Header.Timestamp {
				p.reportIfProvable(e, execution.State, final)
			}
		}
	}
}

// reportIfProvable reports whether e has had an event, because it has an outcome or can no longer get one.
func (p *prover) reportIfProvable(e *entry, state *ledger.State, final *protocol.HeaderProof) bool {
	outcome, found := state.GetOutcome(e.Payer, e.Key)
	if now := final.Header.Timestamp; !found && e.ValidUntil >= now || found && e.CanExecuteAfter(&outcome, now) {
		return false
	}
	isBulk := len(e.request.entries) >= minBulkTransfers
	if isBulk && found && p.reportFromRecent(e, &outcome) {
		return true
	}
	if p.proofBudget.isExceeded(e.request, isBulk) {
		if !found || !p.reportFromRecent(e, &outcome) {
			p.reportBusy(e, BusyNodeFull)
		}
		return true
	}
	p.proofBudget.chargeProofs(e.request, isBulk, 1)
	proof, err := state.ProveOutcome(e.Payer, e.Key)
	if err != nil {
		return false // The block that gives the payer's slot to this shard is not yet final.
	}
	p.reportProof(e, final, &receipt.TransferProof{State: proof})
	return true
}

// reportFromRecent reports false unless outcome is that of e, in a recent block.
func (p *prover) reportFromRecent(e *entry, outcome *protocol.Outcome) bool {
	maxAge := protocol.RootHeight(query.MaxPeerProofAge)
	if e.request.stream != nil {
		maxAge = maxRecentAge
	}
	proof, final := p.recent[e.request.Shard].proveOutcome(outcome, p.getRoot().Height, maxAge)
	if proof == nil || outcome.BodyHash != e.BodyHash {
		return false
	}
	p.reportProof(e, final, proof)
	return true
}

func (p *prover) reportProof(e *entry, final *protocol.HeaderProof, proof *receipt.TransferProof) {
	event := Event{Proof: proof}
	var err error
	switch {
	case e.request.stream == nil: // The peer derives the result.
	case proof.State == nil: // This node built the outcome tree itself.
		event.Result, err = e.ClassifyIncluded(final, &proof.Outcome)
	default:
		event.Result, err = proof.Verify(final, &e.Subject)
	}
	if err != nil {
		panic(fmt.Sprintf("ingress: this node's proof for transfer %s is invalid: %v", e.transfer.ID, err))
	}
	p.reportEvent(e, final, event)
}
