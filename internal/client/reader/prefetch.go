package reader

import (
	"context"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

const (
	// prefetchRangeBlocks is the length of a range of heights. Validators store at most as many blocks in most segments.
	prefetchRangeBlocks = protocol.MaxSegmentBlocks / 2
	// maxPrefetchRanges bounds the ranges from a scan's own downwards. They fit into maxCachedSegments even with one block in each segment.
	maxPrefetchRanges = 7
)

// PrefetchingReader implements the interfaces of SegmentReader. While a scan follows one shard backwards, it downloads the ranges
// below the scan concurrently, from random nodes. They only fill the cache: a read also asks the entry node, and never gets the
// error of a prefetch, so a slow or lying validator cannot delay the scan. It is not safe for concurrent use.
type PrefetchingReader struct {
	*SegmentReader
	shard     protocol.ShardID
	readCount int                                    // Of the consecutive calls of ReadParent for shard.
	cancels   map[protocol.Height]context.CancelFunc // By the first height of the range.
}

// NewPrefetchingReader returns a reader that the caller must Close.
func NewPrefetchingReader(segments *SegmentReader) *PrefetchingReader {
	return &PrefetchingReader{SegmentReader: segments, cancels: make(map[protocol.Height]context.CancelFunc)}
}

// Close cancels the prefetches.
func (r *PrefetchingReader) Close() {
	for _, cancel := range r.cancels {
		cancel()
	}
	clear(r.cancels)
	r.readCount = 0
}

// ReadParent implements orders.SegmentReader.
func (r *PrefetchingReader) ReadParent(child *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	if child.Shard != r.shard || child.Epoch < r.reader.InitialCheckpoint.Epoch { // Only its child proves a block before the checkpoint.
		r.Close()
		r.shard = child.Shard
	}
	if segment := r.reader.segments.findSegment(newParentRequest(child)); segment != nil && r.readCount == 0 {
		return segment, nil // A scan of cached segments causes no request.
	}
	for first, cancel := range r.cancels {
		if first >= child.Height {
			cancel()
			delete(r.cancels, first)
		}
	}
	// Most scans end within a few segments, so the range count grows with the length of the scan.
	last := child.Height - 1
	for count := min(2*r.readCount, maxPrefetchRanges); count > 0 && last > 0; count-- {
		first := last - (last-1)%prefetchRangeBlocks
		if r.cancels[first] == nil {
			ctx, cancel := context.WithCancel(r.ctx)
			r.cancels[first] = cancel
			go r.reader.segments.prefetchRange(ctx, r.shard, first, last)
		}
		last = first - 1
	}
	r.readCount++
	return r.SegmentReader.ReadParent(child)
}

// prefetchRange caches the heights from first to last, newest segment first. It ends at the first failure.
func (c *segmentCache) prefetchRange(ctx context.Context, shard protocol.ShardID, first, last protocol.Height) {
	select {
	case c.prefetchSlots <- struct{}{}:
		defer func() { <-c.prefetchSlots }()
	case <-ctx.Done():
		return
	}
	request := segmentRequest{SegmentQuery: protocol.SegmentQuery{Shard: shard, Height: last}}
	for request.Height >= first && ctx.Err() == nil {
		request.isPrefetch = true
		segment, err := c.loadSegment(ctx, request)
		if err != nil {
			return
		}
		request = newParentRequest(&segment.Blocks[0].Header)
	}
}
