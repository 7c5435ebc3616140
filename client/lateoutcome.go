package client

import (
	"context"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// searchArchive decides a transfer that the header of pruned has proved StatusPruned. It blocks while it
// downloads, and any number of calls may run at once. After a failure, the status stays StatusPruned.
func (c *Client) searchArchive(ctx context.Context, subject *receipt.Subject, pruned *protocol.HeaderProof) receipt.ArchivedStatus {
	if subject.ValidUntil < c.genesis.Timestamp {
		return receipt.NewExpiredStatus(subject, pruned)
	}
	return receipt.SearchArchive(segmentReader{ctx, c.segments}, subject, pruned)
}

// segmentReader implements receipt.SegmentReader for one call.
type segmentReader struct {
	ctx   context.Context
	cache *segmentCache
}

func (r segmentReader) ReadAfter(shard protocol.ShardID, timestamp protocol.Timestamp) (*receipt.IndexedSegment, error) {
	// Rounding up to 4 s lets transfers of about one age share a request, also one that fails.
	return r.cache.getSegment(r.ctx, segmentRequest{SegmentQuery: protocol.SegmentQuery{Shard: shard, Timestamp: timestamp | 0xfff}})
}

func (r segmentReader) ReadParent(child *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	return r.cache.getSegment(r.ctx, newParentRequest(child))
}
