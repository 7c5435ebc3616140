package ingress

import "github.com/salvora/salvora/protocol"

// proofWindowBytes holds the requested proofs of one transfer with the most payees.
const proofWindowBytes = protocol.MaxPayees * requestedProofBytes

// proofWindows counts, by payer, the bytes of the proofs that a member has requested or holds for transfers that no block has yet.
// A leader can refuse a transfer only after its witness has crossed several links, so the blocks must pace the requests for proofs.
type proofWindows map[protocol.Address]int

// reserveBytes counts byteCount for e, unless its payer would then exceed proofWindowBytes.
func (w proofWindows) reserveBytes(e *entry, byteCount int) (isReserved bool) {
	if isReserved = w[e.transfer.GetSigner()]+byteCount <= proofWindowBytes; isReserved {
		w.setBytes(e, byteCount)
	}
	return isReserved
}

// setBytes replaces the count of e.
func (w proofWindows) setBytes(e *entry, byteCount int) {
	if byteCount == e.windowByteCount {
		return
	}
	payer := e.transfer.GetSigner()
	if w[payer] += byteCount - e.windowByteCount; w[payer] == 0 {
		delete(w, payer)
	}
	e.windowByteCount = byteCount
}

// releaseProposedProofs opens the windows of the payers of block, before it is final.
func (t *table) releaseProposedProofs(block *protocol.ShardBlock) {
	for _, transfer := range block.Body.Transfers {
		if transfer.Witness == nil || t.proofWindows[transfer.GetSigner()] == 0 {
			continue
		}
		for _, e := range t.entries[transfer.Key()] {
			t.proofWindows.setBytes(e, 0)
		}
	}
}
