package ingress

import "github.com/salvora/salvora/protocol"

const (
	// fullWitnessBytes holds the requested proofs of one transfer with the most payees.
	fullWitnessBytes = protocol.MaxPayees * requestedProofBytes
	// payerWindowBytes of heavy witnesses close the window for their payer, whose last one may add fullWitnessBytes. That alone
	// never closes it for others.
	payerWindowBytes  = fullWitnessBytes / 2
	memberWindowBytes = payerWindowBytes + fullWitnessBytes
	// maxLightProofBytes is about the largest witness for which proposer.IsHeavy is false.
	maxLightProofBytes = 64 << 10
)

// proofWindow counts the bytes of the proofs that a member has requested or holds for transfers that no block has yet. A leader
// can refuse a transfer only after its witness has crossed several links, so the blocks must pace the requests for proofs.
type proofWindow struct {
	heavyByteCount int
	flowCounts     map[proofFlow]int
}

// proofFlow keeps the heavy transfers of a payer from excluding its light ones, and the reverse.
type proofFlow struct {
	payer   protocol.Address
	isHeavy bool
}

// isOpen reports whether e may add a witness of byteCount. Light ones of many payers are the leader's ordinary load.
func (w *proofWindow) isOpen(e *entry, byteCount int) bool {
	if byteCount <= maxLightProofBytes {
		return w.flowCounts[proofFlow{e.transfer.GetSigner(), false}] < fullWitnessBytes
	}
	return w.heavyByteCount < memberWindowBytes && w.flowCounts[proofFlow{e.transfer.GetSigner(), true}] < payerWindowBytes
}

// reserveBytes counts byteCount for e if the window is open. One proof needs no window: the limits on transfers pace those,
// and a window would cap their payer on an idle network.
func (w *proofWindow) reserveBytes(e *entry, byteCount int) (isReserved bool) {
	if byteCount <= requestedProofBytes {
		return true
	}
	if isReserved = w.isOpen(e, byteCount); isReserved {
		w.setBytes(e, byteCount)
	}
	return isReserved
}

func (w *proofWindow) hasPayer(payer protocol.Address) bool {
	return w.flowCounts[proofFlow{payer, false}]+w.flowCounts[proofFlow{payer, true}] > 0
}

// setBytes replaces the count of e.
func (w *proofWindow) setBytes(e *entry, byteCount int) {
	w.addBytes(e, -1)
	e.windowByteCount = byteCount
	w.addBytes(e, 1)
}

func (w *proofWindow) addBytes(e *entry, sign int) {
	if e.windowByteCount == 0 {
		return
	}
	flow := proofFlow{e.transfer.GetSigner(), e.windowByteCount > maxLightProofBytes}
	if flow.isHeavy {
		w.heavyByteCount += sign * e.windowByteCount
	}
	if w.flowCounts[flow] += sign * e.windowByteCount; w.flowCounts[flow] == 0 {
		delete(w.flowCounts, flow)
	}
}

// releaseProposedProofs removes the transfers of block from the window, before it is final.
func (t *table) releaseProposedProofs(block *protocol.ShardBlock) {
	for _, transfer := range block.Body.Transfers {
		if transfer.Witness == nil || !t.proofWindow.hasPayer(transfer.GetSigner()) {
			continue
		}
		for _, e := range t.entries[transfer.Key()] {
			t.proofWindow.setBytes(e, 0)
		}
	}
}
