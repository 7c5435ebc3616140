package reader

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// maxOwnerReads bounds the concurrent reads of LocatePayees.
const maxOwnerReads = 16

// LocatePayees reads a proof of each payee's owner at version or later, so that settlement waits for no other shard.
func (r *Reader) LocatePayees(ctx context.Context, payments []protocol.Payment, version protocol.SlotVersion) {
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(maxOwnerReads)
	for _, payee := range r.Session.ListUnlocatedPayees(payments, version) {
		reads.Go(func() error {
			_, err := r.GetBalance(ctx, payee, protocol.Token{SlotVersion: version})
			return err
		})
	}
	_ = reads.Wait() // The tokens of an unlocated payee cover every shard.
}

// SegmentReader implements receipt.SegmentReader and orders.SegmentReader for one call.
type SegmentReader struct {
	ctx    context.Context
	reader *Reader

	// Timeout, unless it is 0, bounds the wait for each segment.
	Timeout time.Duration

	WasUnavailable bool   // A read has failed that may succeed later.
	heads          *Heads // They are not older than the proofs that precede the call.
}

// NewSegmentReader returns a reader whose downloads end with ctx.
func (r *Reader) NewSegmentReader(ctx context.Context) *SegmentReader {
	return &SegmentReader{ctx: ctx, reader: r}
}

func (r *SegmentReader) getHead(shard protocol.ShardID) (_ *protocol.ShardHeader, err error) {
	if r.heads == nil {
		if r.heads, err = r.reader.ReadHeads(r.ctx, nil); err != nil {
			return nil, err
		}
	}
	return r.heads.Headers[shard], nil
}

// FindInactiveHead implements receipt.SegmentReader.
func (r *SegmentReader) FindInactiveHead(shard protocol.ShardID) (*protocol.ShardHeader, error) {
	head, err := r.getHead(shard)
	if err != nil || !head.IsInactive() {
		return nil, err
	}
	return head, nil
}

func (r *SegmentReader) getSegment(request segmentRequest) (*receipt.IndexedSegment, error) {
	ctx := r.ctx
	if r.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.Timeout)
		defer cancel()
	}
	segment, err := r.reader.segments.getSegment(ctx, request)
	r.WasUnavailable = r.WasUnavailable || errors.Is(err, nodepool.ErrUnavailable)
	return segment, err
}

// ReadAfter doubles its distance from timestamp until it reaches a segment that the client's checkpoint can prove.
// The hashes of that segment's ancestors then prove the earlier blocks.
func (r *SegmentReader) ReadAfter(shard protocol.ShardID, timestamp protocol.Timestamp) (*receipt.IndexedSegment, error) {
	query := protocol.SegmentQuery{Shard: shard, Timestamp: receipt.RoundUpSegmentTime(timestamp)}
	for step := receipt.SegmentTimeResolution; ; step *= 2 {
		segment, err := r.getSegment(segmentRequest{SegmentQuery: query})
		if !errors.Is(err, errBeforeCheckpoint) {
			return segment, err
		}
		heads, headsErr := r.reader.ReadHeads(r.ctx, nil)
		if headsErr != nil || heads.Headers[shard].Timestamp <= timestamp {
			return nil, errors.Join(err, headsErr)
		}
		if query.Timestamp = query.Timestamp.Add(step); query.Timestamp >= heads.Headers[shard].Timestamp {
			return r.ReadParent(heads.Headers[shard])
		}
	}
}

// ReadParent implements receipt.SegmentReader.
func (r *SegmentReader) ReadParent(child *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	return r.getSegment(newParentRequest(child))
}

// ReadChild implements receipt.SegmentReader.
func (r *SegmentReader) ReadChild(parent *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	return r.getSegment(segmentRequest{SegmentQuery: protocol.SegmentQuery{Shard: parent.Shard, Height: parent.Height + 1}})
}

// ReadThrough implements orders.SegmentReader.
func (r *SegmentReader) ReadThrough(shard protocol.ShardID, timestamp protocol.Timestamp) (*receipt.IndexedSegment, error) {
	head, err := r.getHead(shard)
	if err != nil {
		return nil, err
	}
	if head.IsInactive() && (head.Height == 0 || head.Timestamp < timestamp) {
		return nil, &orders.InactiveError{Head: head}
	}
	if head.Timestamp.Sub(timestamp) > receipt.SegmentTimeResolution {
		return r.ReadAfter(shard, timestamp)
	}
	return r.getSegment(segmentRequest{SegmentQuery: protocol.SegmentQuery{Shard: shard, Height: head.Height}, hash: head.Hash()})
}
