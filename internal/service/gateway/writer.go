package gateway

import (
	"time"

	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

// pruneStepCount is the number of deletions in one retention period.
const pruneStepCount = 32

// writer stores one shard's downloads, and deletes its blocks that are older than retention.
type writer struct {
	store     *paymentstore.Store
	timeline  *timeline
	retention time.Duration
	pruneTime protocol.Timestamp // The block time of the next deletion.
}

func (w *writer) writeDownload(d download) error {
	if err := w.store.AddSegment(&protocol.Segment{Blocks: d.blocks, Proof: protocol.BlockProof{Final: *d.head}}); err != nil {
		return err
	}
	for _, block := range d.blocks {
		w.timeline.addHeader(&block.Header)
	}
	// Block time, because a wrong local clock must not delete history.
	now := d.head.Header.Timestamp
	if now < w.pruneTime {
		return nil
	}
	w.pruneTime = now.Add(w.retention / pruneStepCount)
	return w.store.PruneBlocks(d.head.Header.Shard, now.Add(-w.retention))
}
