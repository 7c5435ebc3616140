package ingress

import "github.com/salvora/salvora/protocol"

// proofWindows counts, by payer, the proofs that a member has requested or holds for transfers that no block has yet. A leader
// can refuse a transfer only after its witness has crossed several links, so the blocks must pace the requests for proofs.
type proofWindows map[protocol.Address]int

// reserveProofs counts proofCount proofs for e, unless its payer would then have more than one transfer can need.
func (w proofWindows) reserveProofs(e *entry, proofCount int) (isReserved bool) {
	payer := e.transfer.GetSigner()
	if w[payer]+proofCount > protocol.MaxPayees {
		return false
	}
	w[payer] += proofCount
	e.windowProofCount = proofCount
	return true
}

func (w proofWindows) releaseProofs(e *entry) {
	if e.windowProofCount == 0 {
		return
	}
	payer := e.transfer.GetSigner()
	if w[payer] -= e.windowProofCount; w[payer] == 0 {
		delete(w, payer)
	}
	e.windowProofCount = 0
}

// releaseProposedProofs opens the windows of the payers of block, before it is final.
func (t *table) releaseProposedProofs(block *protocol.ShardBlock) {
	for _, transfer := range block.Body.Transfers {
		if transfer.Witness == nil || t.proofWindows[transfer.GetSigner()] == 0 {
			continue
		}
		for _, e := range t.entries[transfer.Key()] {
			t.proofWindows.releaseProofs(e)
		}
	}
}
