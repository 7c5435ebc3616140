package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// inbox tracks a shard's inbound streams through the deliveries of one block (S9).
type inbox struct {
	shard   protocol.ShardID
	cursors []protocol.Position
	digests []protocol.Hash

	deliveryCount   int
	creditCount     int
	laterBatchCount int
}

func newInbox(parent *State) *inbox {
	in := &inbox{
		shard:   parent.header.Shard,
		cursors: slices.Clone(parent.header.Cursors),
		digests: make([]protocol.Hash, len(parent.streams)),
	}
	for source := range parent.streams {
		in.digests[source] = parent.streams[source].inboundDigest
	}
	return in
}

// trimDelivery returns delivery without the batches that start before its stream's cursor, and defers
// those that start after creditLimit. A stream that is still at its entry of parentCursors keeps one batch,
// because members time out a leader that leaves a stream unserved.
func (in *inbox) trimDelivery(delivery *protocol.Delivery, parentCursors []protocol.Position, creditLimit int) *protocol.Delivery {
	if int(delivery.Source) >= len(in.cursors) {
		return delivery
	}
	trimmed := *delivery
	for len(trimmed.Batches) > 0 && trimmed.Start < in.cursors[trimmed.Source] {
		trimmed.Start += protocol.Position(len(trimmed.Batches[0]))
		trimmed.Batches = trimmed.Batches[1:]
	}
	if trimmed.Start != in.cursors[trimmed.Source] {
		return &trimmed
	}
	keptCount, isStreamUnserved := 0, trimmed.Start == parentCursors[trimmed.Source]
	for count := in.creditCount; keptCount < len(trimmed.Batches) && (count < creditLimit || keptCount == 0 && isStreamUnserved); keptCount++ {
		count += len(trimmed.Batches[keptCount])
	}
	var deferredHashes []protocol.Hash
	for _, credits := range trimmed.Batches[keptCount:] {
		deferredHashes = append(deferredHashes, hashBatch(credits))
	}
	if len(deferredHashes) > 0 {
		trimmed.Batches, trimmed.LaterBatches = trimmed.Batches[:keptCount], append(deferredHashes, trimmed.LaterBatches...)
	}
	return &trimmed
}

// acceptDelivery advances a stream over delivery, or returns an error and changes nothing. A nil
// view skips the proof, for a block that Validate has accepted or that is final.
func (in *inbox) acceptDelivery(view RootView, delivery *protocol.Delivery) error {
	source := delivery.Source
	creditCount := in.creditCount + int(delivery.End()-delivery.Start)
	laterBatchCount := in.laterBatchCount + len(delivery.LaterBatches)
	switch {
	case int(source) >= len(in.cursors) || source == in.shard:
		return fmt.Errorf("source %d is not one of the other %d shards", source, len(in.cursors)-1)
	case delivery.Start != in.cursors[source]:
		return fmt.Errorf("start is %d, but the cursor for source %d is %d", delivery.Start, source, in.cursors[source])
	case creditCount == in.creditCount:
		return errors.New("delivery has no credits")
	case in.deliveryCount == MaxBlockDeliveries || creditCount > protocol.MaxBlockCredits || laterBatchCount > MaxBlockLaterBatches:
		return fmt.Errorf("%w: %d deliveries with %d credits and %d later batches",
			ErrBlockFull, in.deliveryCount+1, creditCount, laterBatchCount)
	}
	digest := in.digests[source]
	for _, credits := range delivery.Batches {
		digest = extendDigest(digest, hashBatch(credits))
	}
	if view != nil {
		if err := in.verifyProof(view, delivery, digest); err != nil {
			return err
		}
	}
	in.cursors[source], in.digests[source] = delivery.End(), digest
	in.deliveryCount, in.creditCount, in.laterBatchCount = in.deliveryCount+1, creditCount, laterBatchCount
	return nil
}

// verifyProof checks that digest, the stream's digest after delivery.Batches, leads to a final header.
// The chain starts from this shard's own digest, so only the next batches of the stream can verify.
func (in *inbox) verifyProof(view RootView, delivery *protocol.Delivery, digest protocol.Hash) error {
	outboxRoot, found := view.FindOutboxRoot(delivery.Source, delivery.Height)
	if !found {
		return fmt.Errorf("height %d of shard %d is not a recent final header at root height %d",
			delivery.Height, delivery.Source, view.GetHeight())
	}
	if delivery.Path.Index != int(in.shard) {
		return fmt.Errorf("proof is for destination %d, expected %d", delivery.Path.Index, in.shard)
	}
	for _, batchHash := range delivery.LaterBatches {
		digest = extendDigest(digest, batchHash)
	}
	return delivery.Path.Verify(digest, outboxRoot)
}
