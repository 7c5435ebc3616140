package checker

import "slices"

// inbox holds the batches of one source that a shard has staged, oldest first. It lacks those that were staged
// before the run, which precede all others. A delivery can refute one of those, and with it the listed ones, which
// shows only when the cursor passes them or a block stages their positions again.
type inbox []*receivedBatch

// resolveBatches removes what block applies from the cursor up to end, and its dropped batches.
func (in *inbox) resolveBatches(end uint64, droppedCount int) (applied []*receivedBatch) {
	*in = (*in)[:len(*in)-min(max(droppedCount, 0), len(*in))]
	for len(*in) > 0 && (*in)[0].start < end {
		applied, *in = append(applied, (*in)[0]), (*in)[1:]
	}
	return applied
}

// matchDelivery removes the staged copy of delivered. A different batch at its position refutes all staged ones (S20).
func (in *inbox) matchDelivery(delivered *receivedBatch) {
	switch {
	case len(*in) == 0 || (*in)[0].start > delivered.start:
	case (*in)[0].start == delivered.start && slices.Equal((*in)[0].credits, delivered.credits):
		delivered.holdingBlock, *in = (*in)[0].holdingBlock, (*in)[1:]
	default:
		*in = nil
	}
}

// splitDelivery returns the batches of a delivery in block.
func splitDelivery(delivery Delivery, block *Block) (batches []*receivedBatch) {
	start := delivery.Start
	for _, credits := range delivery.Batches {
		batches = append(batches, &receivedBatch{start: start, sourceHeight: delivery.SourceHeight, credits: credits, holdingBlock: block})
		start += uint64(len(credits))
	}
	return batches
}

// applyBlock returns the batches of source that block applies from cursor on, and stages its new ones.
func (in *inbox) applyBlock(block *Block, source int, cursor uint64) (applied []*receivedBatch) {
	if len(*in) > 0 && (*in)[0].start < cursor {
		*in = nil
	}
	var delivered []*receivedBatch
	for _, delivery := range block.Deliveries {
		if delivery.Source == source {
			delivered = append(delivered, splitDelivery(delivery, block)...)
		}
	}
	end := block.Cursors[source]
	if len(delivered) > 0 {
		end = delivered[0].start
	}
	applied = slices.Clone(in.resolveBatches(end, block.DroppedCounts[source]))
	// A later claim also proves the batch of a dropped block, if the source has sent the same credits again (S19).
	for index := len(applied) - 2; index >= 0; index-- {
		applied[index].sourceHeight = max(applied[index].sourceHeight, applied[index+1].sourceHeight)
	}
	applied = append(applied, delivered...)
	for _, batch := range delivered {
		in.matchDelivery(batch)
	}
	for _, staged := range block.Staged {
		if staged.Source == source {
			*in = slices.DeleteFunc(*in, func(batch *receivedBatch) bool {
				return batch.start >= staged.Start || batch.start < block.Cursors[source]
			})
			*in = append(*in, splitDelivery(staged, block)...)
		}
	}
	return applied
}
