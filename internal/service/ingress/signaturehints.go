package ingress

import (
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/protocol"
)

// computeHints returns Forward.Hints for the transfers of entries. This node has verified them, so it knows the
// coordinates for which the leader would take square roots.
func computeHints(engine compute.Engine, version protocol.Version, entries []*entry) protocol.SignatureHints {
	if version < protocol.Version5 {
		return nil
	}
	return engine.ComputeHints(listTransfers(entries), func(index int) *protocol.Hash { return &entries[index].BodyHash })
}

// getHint returns the hint of the transfer at index, or nil.
func (f *Forward) getHint(index int) *crypto.SignatureHint {
	if index/2 >= len(f.Hints) {
		return nil
	}
	return &f.Hints[index/2]
}

// verifyQueuedTransfers returns, in any order, the indices of the items with an invalid signature. A hint serves only if
// the two transfers of its pair are adjacent, and such pairs must start the batch.
func verifyQueuedTransfers(engine compute.Engine, items []queuedTransfer) (invalidIndices []int) {
	var hints protocol.SignatureHints
	order, unpaired := make([]int, 0, len(items)), []int(nil)
	for index := 0; index < len(items); index++ {
		if hint := items[index].hint; hint != nil && index+1 < len(items) && items[index+1].hint == hint {
			hints, order = append(hints, *hint), append(order, index, index+1)
			index++
		} else {
			unpaired = append(unpaired, index)
		}
	}
	if len(hints) == 0 {
		return engine.VerifyTransfers(listQueuedTransfers(items))
	}
	order = append(order, unpaired...)
	transfers := make([]*protocol.Transfer, len(order))
	for position, index := range order {
		transfers[position] = items[index].Transfer
	}
	for _, position := range engine.VerifyHinted(transfers, hints) {
		invalidIndices = append(invalidIndices, order[position])
	}
	return invalidIndices
}
