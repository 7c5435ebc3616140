package gateway

import (
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

// writer stores one shard's downloads.
type writer struct {
	store         *paymentstore.Store
	timeline      *timeline
	pruner        *pruner
	subscriptions *subscriptions
}

func (w *writer) writeDownload(d download) error {
	if err := w.store.AddSegment(&protocol.Segment{Blocks: d.blocks, Proof: protocol.BlockProof{Final: *d.head}}); err != nil {
		return err
	}
	w.subscriptions.notifyAccounts(d.blocks)
	w.timeline.addDownload(d)
	// The cursors of other gateways name these root blocks too.
	if err := w.store.RaiseRootBlock(d.head.Root.Header.GetReference()); err != nil {
		return err
	}
	return w.pruner.observeHead(d.head.Header.Timestamp)
}
