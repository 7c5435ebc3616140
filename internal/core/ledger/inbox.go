package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/salvora/salvora/protocol"
)

var errNoCredits = errors.New("delivery has no credits")

// inbox tracks a shard's inbound streams through one block: first its resolutions, then its deliveries, and last
// its staged deliveries. A method that returns an error changes nothing. A nil view skips the checks against the
// root chain, for a block that Validate has accepted or that is final.
type inbox struct {
	shard   protocol.ShardID
	cursors []protocol.Position
	streams []inboundStream      // by source
	applied [][]protocol.Payment // the batches that the cursors have passed in this block

	deliveryCount   int
	creditCount     int
	laterBatchCount int
}

func newInbox(parent *State) *inbox {
	in := &inbox{
		shard:   parent.header.Shard,
		cursors: slices.Clone(parent.header.Cursors),
		streams: make([]inboundStream, len(parent.streams)),
	}
	for source := range parent.streams {
		in.streams[source] = parent.streams[source].inbound
	}
	return in
}

// newBlockInbox returns the inbox for the block with header, which follows parent.
func newBlockInbox(parent *State, header *protocol.ShardHeader) *inbox {
	in := newInbox(parent)
	if header.Term.GetIndex() != parent.header.Term.GetIndex() {
		for source := range in.streams {
			in.streams[source].unappliedCount = 0
		}
	}
	return in
}

// buildCredits sets the credit fields of body, with those deliveries of draft that verify, continue their stream and fit.
func (in *inbox) buildCredits(view RootView, draft *Draft, body *protocol.ShardBody) {
	parentCursors := slices.Clone(in.cursors)
	body.Resolutions = in.computeResolutions(view)
	_ = in.applyResolutions(body.Resolutions) // They are in range.
	creditLimit := in.creditCount + cmp.Or(draft.CreditLimit, math.MaxInt32)
	for _, delivery := range draft.Deliveries {
		if int(delivery.Source) >= len(in.cursors) {
			continue
		}
		trimmed := trimDelivery(*delivery, in.cursors[delivery.Source])
		deferBatches(&trimmed, creditLimit-in.creditCount, trimmed.Start == parentCursors[trimmed.Source])
		if in.acceptDelivery(view, &trimmed) == nil {
			body.Deliveries = append(body.Deliveries, &trimmed)
		}
	}
	for _, staged := range draft.Staged {
		if in.creditCount >= creditLimit || int(staged.Source) >= len(in.cursors) || staged.End() <= in.getStagedEnd(staged.Source) {
			continue
		}
		trimmed := *staged
		trimmed.Delivery = trimDelivery(staged.Delivery, in.getStagedEnd(staged.Source))
		if in.stageDelivery(view, &trimmed) == nil {
			body.Staged = append(body.Staged, &trimmed)
		}
	}
}

// applyCredits processes the credit fields of body.
func (in *inbox) applyCredits(view RootView, body *protocol.ShardBody) error {
	if view != nil {
		if err := compareList("resolutions", body.Resolutions, in.computeResolutions(view)); err != nil {
			return err
		}
	}
	if err := in.applyResolutions(body.Resolutions); err != nil {
		return err
	}
	for index, delivery := range body.Deliveries {
		if err := in.acceptDelivery(view, delivery); err != nil {
			return fmt.Errorf("delivery %d: %w", index, err)
		}
	}
	for index, staged := range body.Staged {
		if err := in.stageDelivery(view, staged); err != nil {
			return fmt.Errorf("staged delivery %d: %w", index, err)
		}
	}
	return nil
}

// CanDeliver reports whether the block after s could apply credits of delivery at view.
func (s *State) CanDeliver(view RootView, delivery *protocol.Delivery) bool {
	in := newInbox(s)
	return int(delivery.Source) < len(in.cursors) && in.acceptDelivery(view, new(trimDelivery(*delivery, in.cursors[delivery.Source]))) == nil
}

// trimDelivery returns delivery without the batches that start before position.
func trimDelivery(delivery protocol.Delivery, position protocol.Position) protocol.Delivery {
	for len(delivery.Batches) > 0 && delivery.Start < position {
		delivery.Start += protocol.Position(len(delivery.Batches[0]))
		delivery.Batches = delivery.Batches[1:]
	}
	return delivery
}

// deferBatches replaces with their hashes the batches that start after creditLimit credits. An unserved stream
// keeps one batch, because members time out a leader that leaves a stream unserved.
func deferBatches(delivery *protocol.Delivery, creditLimit int, isStreamUnserved bool) {
	keptCount := 0
	for count := 0; keptCount < len(delivery.Batches) && (count < creditLimit || keptCount == 0 && isStreamUnserved); keptCount++ {
		count += len(delivery.Batches[keptCount])
	}
	var deferredHashes []protocol.Hash
	for _, credits := range delivery.Batches[keptCount:] {
		deferredHashes = append(deferredHashes, hashBatch(credits))
	}
	if len(deferredHashes) > 0 {
		delivery.Batches, delivery.LaterBatches = delivery.Batches[:keptCount], append(deferredHashes, delivery.LaterBatches...)
	}
}

// acceptDelivery advances a cursor over delivery (S9). Each batch removes its inbox entry, and a mismatch removes
// all entries of the stream, because each digest depends on the earlier ones (S20).
func (in *inbox) acceptDelivery(view RootView, delivery *protocol.Delivery) error {
	if err := in.checkLimits(delivery); err != nil {
		return err
	}
	if cursor := in.cursors[delivery.Source]; delivery.Start != cursor {
		return fmt.Errorf("start is %d, but the cursor for source %d is %d", delivery.Start, delivery.Source, cursor)
	}
	next := in.streams[delivery.Source]
	for _, credits := range delivery.Batches {
		next.digest = extendDigest(next.digest, hashBatch(credits))
		next.countApplied(credits)
		if len(next.entries) > 0 && next.entries[0].digest == next.digest {
			next.entries = next.entries[1:]
		} else {
			next.entries = nil
		}
	}
	if view != nil {
		outboxRoot, found := view.FindOutboxRoot(delivery.Source, delivery.Height)
		if !found {
			return fmt.Errorf("height %d of shard %d is not a recent final header at root height %d",
				delivery.Height, delivery.Source, view.GetHeight())
		}
		if err := in.verifyProof(delivery, next.digest, outboxRoot); err != nil {
			return err
		}
	}
	in.cursors[delivery.Source], in.streams[delivery.Source] = delivery.End(), next
	in.applied = append(in.applied, delivery.Batches...)
	in.countDelivery(delivery)
	return nil
}

// checkLimits checks that the source of delivery exists, and that the block has capacity for it.
func (in *inbox) checkLimits(delivery *protocol.Delivery) error {
	creditCount := in.creditCount + int(delivery.End()-delivery.Start)
	laterBatchCount := in.laterBatchCount + len(delivery.LaterBatches)
	switch source := delivery.Source; {
	case int(source) >= len(in.cursors) || source == in.shard:
		return fmt.Errorf("source %d is not one of the other %d shards", source, len(in.cursors)-1)
	case creditCount == in.creditCount:
		return errNoCredits
	case in.deliveryCount == MaxBlockDeliveries || creditCount > protocol.MaxBlockCredits || laterBatchCount > MaxBlockLaterBatches:
		return fmt.Errorf("%w: %d deliveries with %d credits and %d later batches",
			ErrBlockFull, in.deliveryCount+1, creditCount, laterBatchCount)
	}
	return nil
}

func (in *inbox) countDelivery(delivery *protocol.Delivery) {
	in.deliveryCount++
	in.creditCount += int(delivery.End() - delivery.Start)
	in.laterBatchCount += len(delivery.LaterBatches)
}

// verifyProof checks that digest, the stream's digest after delivery.Batches, leads to outboxRoot.
// The chain starts from this shard's own digest, so only the next batches of the stream can verify.
func (in *inbox) verifyProof(delivery *protocol.Delivery, digest, outboxRoot protocol.Hash) error {
	if delivery.Path.Index != int(in.shard) {
		return fmt.Errorf("proof is for destination %d, expected %d", delivery.Path.Index, in.shard)
	}
	for _, batchHash := range delivery.LaterBatches {
		digest = extendDigest(digest, batchHash)
	}
	return delivery.Path.Verify(digest, outboxRoot)
}
