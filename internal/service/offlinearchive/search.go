package offlinearchive

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// maxCachedSegments bounds the memory of a Searcher. The transfers of one payout are in a few segments.
const maxCachedSegments = 64

var errNoSegment = errors.New("the archive has no such segment")

// Searcher finds transfers in an Archive. It is safe for concurrent use.
type Searcher struct {
	mutex  sync.Mutex
	reader segmentReader
}

// NewSearcher returns the Searcher of archive.
func NewSearcher(archive *Archive) *Searcher {
	return &Searcher{reader: segmentReader{archive, make(map[string]*receipt.IndexedSegment)}}
}

// SearchTransfer returns what the blocks up to the time watermark show of transfer's id. The status is StatusPruned if a
// missing block could hold it.
func (s *Searcher) SearchTransfer(transfer *protocol.Transfer, watermark protocol.Timestamp) receipt.ArchivedStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner, err := s.reader.findOwner(transfer.Payer, min(transfer.GetValidUntil(), watermark))
	if err != nil {
		return receipt.ArchivedStatus{Result: receipt.Result{Status: receipt.StatusPruned, Reason: err.Error()}}
	}
	return receipt.SearchArchive(s.reader, new(receipt.NewSubject(transfer)), owner, watermark)
}

// ProvePayment returns the proof of a committed transfer, with the newest transitions that fit in maxTransitionBytes. Its
// verifier needs a checkpoint, or Archive.GetCommittee, in place of any earlier ones.
func (s *Searcher) ProvePayment(transfer *protocol.Transfer, maxTransitionBytes int) (*receipt.PaymentProof, error) {
	status := s.SearchTransfer(transfer, transfer.GetValidUntil())
	if status.Status != receipt.StatusCommitted {
		return nil, fmt.Errorf("transfer %s is %s: %s", transfer.ID, status.Status, status.Reason)
	}
	proof, byteCount := status.ProvePayment(), 0
	proof.Transitions = s.reader.transitions[:status.Final.Root.Header.Epoch]
	for _, transition := range proof.Transitions {
		byteCount += len(transition)
	}
	for byteCount > maxTransitionBytes {
		byteCount, proof.Transitions = byteCount-len(proof.Transitions[0]), proof.Transitions[1:]
	}
	return proof, nil
}

// segmentReader implements receipt.SegmentReader.
type segmentReader struct {
	*Archive
	cache map[string]*receipt.IndexedSegment // By path.
}

// findOwner replaces the state proof that receipt.SearchArchive expects. If no slot has moved by endTime, the payer's first
// shard is its owner. Otherwise the header has a slot version of no block, so that only the blocks show the owner.
func (r segmentReader) findOwner(payer protocol.Address, endTime protocol.Timestamp) (*protocol.HeaderProof, error) {
	err := errNoSegment
	for shard := range protocol.ShardID(len(r.files)) {
		var segment *receipt.IndexedSegment
		if segment, err = r.ReadAfter(shard, 0); err != nil {
			continue
		}
		shardCount := len(segment.Blocks[0].Header.Sent)
		later, err := r.ReadAfter(protocol.NewSlotTable(shardCount)[payer.Slot()], endTime)
		if err == nil && later.Blocks[len(later.Blocks)-1].Header.Slots.Version == 0 {
			return &protocol.HeaderProof{Header: later.Blocks[len(later.Blocks)-1].Header}, nil
		}
		unknown := &protocol.HeaderProof{Header: protocol.ShardHeader{Sent: segment.Blocks[0].Header.Sent}}
		unknown.Header.Slots.Version = math.MaxUint64
		return unknown, nil
	}
	return nil, err
}

// findSegment returns the valid segment of the lowest height among those of shard for which isMatch is true.
func (r segmentReader) findSegment(query protocol.SegmentQuery, isMatch func(protocol.SegmentRange) bool) (*receipt.IndexedSegment, error) {
	var firstErr error
	for index := 0; int(query.Shard) < len(r.files) && index < len(r.files[query.Shard]); index++ {
		file := r.files[query.Shard][index]
		if !isMatch(file.SegmentRange) {
			continue
		}
		if r.cache[file.path] == nil {
			segment, _, err := r.readSegment(file)
			if firstErr = cmp.Or(firstErr, err); err != nil {
				continue
			}
			if len(r.cache) == maxCachedSegments {
				clear(r.cache)
			}
			r.cache[file.path] = receipt.NewIndexedSegment(segment)
		}
		return r.cache[file.path], nil
	}
	return nil, fmt.Errorf("read %s: %w", query, cmp.Or(firstErr, errNoSegment))
}

// ReadAfter implements receipt.SegmentReader.
func (r segmentReader) ReadAfter(shard protocol.ShardID, timestamp protocol.Timestamp) (*receipt.IndexedSegment, error) {
	return r.findSegment(protocol.SegmentQuery{Shard: shard, Timestamp: timestamp}, func(heights protocol.SegmentRange) bool { return heights.LastTime > timestamp })
}

// ReadParent implements receipt.SegmentReader. Both blocks are final, so their heights link them.
func (r segmentReader) ReadParent(child *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	query := protocol.SegmentQuery{Shard: child.Shard, Height: child.Height - 1}
	return r.findSegment(query, query.MatchesRange)
}

// ReadChild implements receipt.SegmentReader.
func (r segmentReader) ReadChild(parent *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	query := protocol.SegmentQuery{Shard: parent.Shard, Height: parent.Height + 1}
	return r.findSegment(query, query.MatchesRange)
}
