package ingress

import (
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// fullWitnessBytes holds the requested proofs of one transfer with the most payees.
	fullWitnessBytes = protocol.MaxPayees * requestedProofBytes
	// payerWindowBytes of heavy witnesses close the window for their payer, whose last one may add fullWitnessBytes. That alone
	// never closes it for others.
	payerWindowBytes  = fullWitnessBytes / 2
	memberWindowBytes = payerWindowBytes + fullWitnessBytes
	// maxLightProofBytes is about the largest witness for which proposer.IsHeavy is false.
	maxLightProofBytes = 64 << 10
	// maxCaptureProofBytes holds the proofs of a capture with the most payees, unless payers have inflated them.
	maxCaptureProofBytes = 2 * protocol.MaxHoldPayees * requestedProofBytes
	// servedRounds exceeds the usual time from the request for a proof to its block, so the window of a payer grows until it waits.
	servedRounds = 4
)

// proofWindow counts the bytes of the proofs that a member has requested or holds for transfers that no block has yet. A leader
// can refuse a transfer only after its witness has crossed several links, so the blocks must pace the requests for proofs.
type proofWindow struct {
	heavyByteCount int
	flowCounts     map[proofFlow]int
	// served has the captures that the latest blocks have taken, oldest first, and servedCounts their number by payer.
	// Each enlarges the window of its payer, which would otherwise cap that payer on an idle network.
	served       []servedProof
	servedCounts map[protocol.Address]int
}

type servedProof struct {
	payer protocol.Address
	time  time.Duration
}

// witnessClass keeps the transfers of a payer from excluding those with another size of witness.
type witnessClass uint8

const (
	witnessLight witnessClass = iota
	witnessHeavy
	// witnessCapture shares no window with payments or other signers, because a refusal here delays no hold's release (S30).
	witnessCapture
	witnessClassCount
)

type proofFlow struct {
	payer protocol.Address
	class witnessClass
}

func newProofWindow() proofWindow {
	return proofWindow{flowCounts: make(map[proofFlow]int), servedCounts: make(map[protocol.Address]int)}
}

func getProofFlow(e *entry, byteCount int) proofFlow {
	flow := proofFlow{e.transfer.GetSigner(), witnessLight}
	switch {
	case isCapture(e.transfer) && byteCount <= maxCaptureProofBytes:
		flow.class = witnessCapture
	case byteCount > maxLightProofBytes:
		flow.class = witnessHeavy
	}
	return flow
}

// isOpen reports whether e may add a witness of byteCount. Light ones of many payers are the leader's ordinary load.
func (w *proofWindow) isOpen(e *entry, byteCount int) bool {
	switch flow := getProofFlow(e, byteCount); flow.class {
	case witnessCapture:
		return w.flowCounts[flow] < fullWitnessBytes+w.servedCounts[flow.payer]*requestedProofBytes
	case witnessLight:
		return w.flowCounts[flow] < fullWitnessBytes
	default:
		return w.heavyByteCount < memberWindowBytes && w.flowCounts[flow] < payerWindowBytes
	}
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
	for class := range witnessClassCount {
		if w.flowCounts[proofFlow{payer, class}] > 0 {
			return true
		}
	}
	return false
}

// releaseServed removes e, which a block has taken at now, from the window.
func (w *proofWindow) releaseServed(e *entry, now time.Duration) {
	if flow := getProofFlow(e, e.windowByteCount); e.windowByteCount > 0 && flow.class == witnessCapture {
		w.served = append(w.served, servedProof{flow.payer, now})
		w.servedCounts[flow.payer]++
	}
	w.setBytes(e, 0)
}

// forgetServed removes the proofs that blocks have taken before minTime.
func (w *proofWindow) forgetServed(minTime time.Duration) {
	for ; len(w.served) > 0 && w.served[0].time < minTime; w.served = w.served[1:] {
		payer := w.served[0].payer
		if w.servedCounts[payer]--; w.servedCounts[payer] == 0 {
			delete(w.servedCounts, payer)
		}
	}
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
	flow := getProofFlow(e, e.windowByteCount)
	if flow.class == witnessHeavy {
		w.heavyByteCount += sign * e.windowByteCount
	}
	if w.flowCounts[flow] += sign * e.windowByteCount; w.flowCounts[flow] == 0 {
		delete(w.flowCounts, flow)
	}
}

// releaseProposedProofs removes the transfers of block from the window, before it is final.
func (t *table) releaseProposedProofs(block *protocol.ShardBlock) {
	now := t.Loop.Elapsed()
	t.proofWindow.forgetServed(now - servedRounds*t.Parameters.RootInterval)
	for _, transfer := range block.Body.Transfers {
		if transfer.Witness == nil || !t.proofWindow.hasPayer(transfer.GetSigner()) {
			continue
		}
		for _, e := range t.entries[transfer.Key()] {
			t.proofWindow.releaseServed(e, now)
		}
	}
}
