package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// stream is a shard's end of the two credit streams between it and one peer shard. A stream is a hash
// chain of batches that starts at the zero digest. The positions are in the header.
type stream struct {
	inbound        inboundStream
	prunedDigest   protocol.Hash // after the last outbound batch that the peer acknowledged
	outboundDigest protocol.Hash // after the last outbound batch
	batches        []*batch      // the outbox: the chain from prunedDigest to outboundDigest
}

// batch is the credits of one block for one destination, netted per payee (S8). It is never empty.
type batch struct {
	start   protocol.Position
	hash    protocol.Hash
	credits []protocol.Payment
}

func (b *batch) getEnd() protocol.Position { return b.start + protocol.Position(len(b.credits)) }

func codeBatch(c *codec.Codec, credits *[]protocol.Payment) {
	codec.List(c, credits, protocol.MaxBlockPayments)
}

func hashBatch(credits []protocol.Payment) protocol.Hash {
	return crypto.SumEncoding(crypto.DomainCreditBatch, func(c *codec.Codec) { codeBatch(c, &credits) })
}

func extendDigest(digest, batchHash protocol.Hash) protocol.Hash {
	return crypto.Sum(crypto.DomainStreamDigest, digest[:], batchHash[:])
}

// computeHash appends the hash of the inbox entries as a separate field, so that it cannot pass for a digest.
func (s *stream) computeHash() protocol.Hash {
	var entriesHash []byte
	if len(s.inbound.entries) > 0 {
		entriesHash = new(s.inbound.hashEntries())[:]
	}
	return crypto.Sum(crypto.DomainStreamState, s.inbound.digest[:], s.prunedDigest[:], s.outboundDigest[:], entriesHash)
}

// appendBatch writes to spare capacity of s.batches, which no other State may share.
func (s *stream) appendBatch(start protocol.Position, credits []protocol.Payment) (end protocol.Position) {
	next := &batch{start: start, hash: hashBatch(credits), credits: credits}
	s.batches = append(s.batches, next)
	s.outboundDigest = extendDigest(s.outboundDigest, next.hash)
	return next.getEnd()
}

// pruneBatches returns an unshared copy of the stream without the batches that end at or before the
// destination's final cursor (S9).
func (s *stream) pruneBatches(finalCursor protocol.Position) stream {
	pruned := *s
	for len(pruned.batches) > 0 && pruned.batches[0].getEnd() <= finalCursor {
		pruned.prunedDigest = extendDigest(pruned.prunedDigest, pruned.batches[0].hash)
		pruned.batches = pruned.batches[1:]
	}
	pruned.batches = append([]*batch(nil), pruned.batches...)
	return pruned
}

// checkOutbox returns an error unless the stream to destination has capacity for the largest batch.
func (s *State) checkOutbox(destination protocol.ShardID) error {
	batches := s.streams[destination].batches
	if len(batches) == 0 {
		return nil
	}
	creditCount := s.header.Sent[destination] - batches[0].start
	if len(batches) >= MaxOutboxBatches || creditCount+protocol.MaxBlockPayments > MaxOutboxCredits {
		return fmt.Errorf("%w: shard %d has not acknowledged %d credits in %d batches",
			ErrDestinationBusy, destination, creditCount, len(batches))
	}
	return nil
}

// GetDelivery returns the outbox batches for destination from position start, proved against
// s.Header(): the first one, and as many more as fit in maxCredits and in one block. It returns false
// if no batch in the outbox begins at start. The caller must not modify the credits.
func (s *State) GetDelivery(destination protocol.ShardID, start protocol.Position, maxCredits int) (*protocol.Delivery, bool) {
	if int(destination) >= len(s.streams) {
		return nil, false
	}
	batches := s.streams[destination].batches
	first, found := slices.BinarySearchFunc(batches, start, func(b *batch, start protocol.Position) int {
		return cmp.Compare(b.start, start)
	})
	if !found {
		return nil, false
	}
	delivery := &protocol.Delivery{
		Source: s.header.Shard,
		Height: s.header.Height,
		Start:  start,
		Path:   s.outboxTree.Prove(int(destination)),
	}
	for index, b := range batches[first:] {
		if index == 0 || int(b.getEnd()-start) <= min(maxCredits, protocol.MaxBlockCredits) {
			delivery.Batches = append(delivery.Batches, b.credits)
		} else {
			delivery.LaterBatches = append(delivery.LaterBatches, b.hash)
		}
	}
	return delivery, true
}
