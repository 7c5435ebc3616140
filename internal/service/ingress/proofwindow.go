package ingress

import "github.com/salvora/salvora/protocol"

const (
	// fullWitnessBytes holds the requested proofs of one transfer with the most payees.
	fullWitnessBytes = protocol.MaxPayees * requestedProofBytes
	// payerWindowBytes close the window for one payer, whose last transfer may add fullWitnessBytes. That alone never closes it for others.
	payerWindowBytes  = fullWitnessBytes / 2
	memberWindowBytes = payerWindowBytes + fullWitnessBytes
	// maxLightProofBytes is about the largest witness for which proposer.IsHeavy is false.
	maxLightProofBytes = 64 << 10
)

// proofWindow counts the bytes of the proofs that a member has requested or holds for heavy transfers that no block has yet.
// A leader can refuse a transfer only after its witness has crossed several links, so the blocks must pace the requests for proofs.
type proofWindow struct {
	byteCount   int
	payerCounts map[protocol.Address]int
}

// reserveBytes counts byteCount for e, unless the window is closed. A transfer that will not be heavy needs no window: the
// leader's queue paces such transfers, and a window would cap their payer on an idle network.
func (w *proofWindow) reserveBytes(e *entry, byteCount int) (isReserved bool) {
	if byteCount <= maxLightProofBytes {
		return true
	}
	if isReserved = w.byteCount < memberWindowBytes && w.payerCounts[e.transfer.GetSigner()] < payerWindowBytes; isReserved {
		w.setBytes(e, byteCount)
	}
	return isReserved
}

// setBytes replaces the count of e.
func (w *proofWindow) setBytes(e *entry, byteCount int) {
	if byteCount != e.windowByteCount {
		w.addBytes(e.transfer.GetSigner(), byteCount-e.windowByteCount)
		e.windowByteCount = byteCount
	}
}

func (w *proofWindow) addBytes(payer protocol.Address, difference int) {
	w.byteCount += difference
	if w.payerCounts[payer] += difference; w.payerCounts[payer] == 0 {
		delete(w.payerCounts, payer)
	}
}

// releaseProposedProofs removes the transfers of block from the window, before it is final.
func (t *table) releaseProposedProofs(block *protocol.ShardBlock) {
	for _, transfer := range block.Body.Transfers {
		if transfer.Witness == nil || t.proofWindow.payerCounts[transfer.GetSigner()] == 0 {
			continue
		}
		for _, e := range t.entries[transfer.Key()] {
			t.proofWindow.setBytes(e, 0)
		}
	}
}
