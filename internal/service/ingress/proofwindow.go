package ingress

import (
	"math/bits"

	"github.com/salvora/salvora/protocol"
)

// proofWindowBytes holds the requested proofs of one transfer with the most payees.
const proofWindowBytes = protocol.MaxPayees * requestedProofBytes

// maxLightProofBytes is about the largest witness for which proposer.IsHeavy is false.
const maxLightProofBytes = 64 << 10

// widthClassCount exceeds the class of protocol.MaxPayees.
const widthClassCount = 10

// proofWindows counts, by payer, the bytes of the proofs that a member has requested or holds for transfers that no block has yet.
// A leader can refuse a transfer only after its witness has crossed several links, so the blocks must pace the requests for proofs.
type proofWindows map[protocol.Address]proofWindow

// proofWindow holds byte counts by getWidthClass.
type proofWindow [widthClassCount]int

// getWidthClass puts transfers in one class if their numbers of payments differ by less than a factor of two.
func getWidthClass(e *entry) int { return bits.Len(uint(len(e.transfer.Payments))) }

func (w proofWindow) sumBytes(firstClass int) (byteCount int) {
	for _, count := range w[firstClass:] {
		byteCount += count
	}
	return byteCount
}

// reserveBytes counts byteCount for e, unless its payer's window is exceeded, or would be by e and the transfers that are as large.
// Smaller ones do not count for that, because a steady flow of them would exclude e for good. A transfer that will not be heavy
// needs no window: the leader's queue paces such transfers, and a window would cap their payer on an idle network.
func (w proofWindows) reserveBytes(e *entry, byteCount int) (isReserved bool) {
	if byteCount <= maxLightProofBytes {
		return true
	}
	window := w[e.transfer.GetSigner()]
	if isReserved = window.sumBytes(0) <= proofWindowBytes && window.sumBytes(getWidthClass(e))+byteCount <= proofWindowBytes; isReserved {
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
	window := w[payer]
	window[getWidthClass(e)] += byteCount - e.windowByteCount
	if w[payer] = window; window == (proofWindow{}) {
		delete(w, payer)
	}
	e.windowByteCount = byteCount
}

// releaseProposedProofs opens the windows of the payers of block, before it is final.
func (t *table) releaseProposedProofs(block *protocol.ShardBlock) {
	for _, transfer := range block.Body.Transfers {
		if transfer.Witness == nil || t.proofWindows[transfer.GetSigner()] == (proofWindow{}) {
			continue
		}
		for _, e := range t.entries[transfer.Key()] {
			t.proofWindows.setBytes(e, 0)
		}
	}
}
