package client

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// maxOwnerReads bounds the concurrent reads of locatePayees.
const maxOwnerReads = 16

// searchArchive decides a transfer that the header of pruned has proved StatusPruned. It blocks while it
// downloads, and any number of calls may run at once. After a failure, the status stays StatusPruned.
func (c *Client) searchArchive(ctx context.Context, subject *receipt.Subject, pruned *protocol.HeaderProof, watermark protocol.Timestamp) receipt.ArchivedStatus {
	if min(subject.ValidUntil, watermark) < c.genesis.Timestamp {
		return receipt.NewExpiredStatus(subject, pruned)
	}
	var status receipt.ArchivedStatus
	for attempt := 0; ; attempt++ { // Each search passes over the unavailable segments, such as those of a stalled shard.
		reader := &segmentReader{ctx: ctx, client: c}
		status = receipt.SearchArchive(reader, subject, pruned, watermark)
		if status.Status != StatusPruned || !reader.wasUnavailable || !realtime.Sleep(ctx, computeRetryDelay(attempt)) {
			break
		}
	}
	if status.Status == StatusCommitted {
		transfer, header := status.GetExecution()
		c.locatePayees(ctx, transfer.Payments, header.Slots.Version)
		status.Tokens = c.session.GetBlockTokens(header, &status.Final.Root.Header, transfer.Payments)
	}
	return status
}

// locatePayees reads a proof of each payee's owner at version or later, so that settlement waits for no other shard.
func (c *Client) locatePayees(ctx context.Context, payments []protocol.Payment, version protocol.SlotVersion) {
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(maxOwnerReads)
	for _, payee := range c.session.ListUnlocatedPayees(payments, version) {
		reads.Go(func() error {
			_, err := c.GetBalance(ctx, payee, protocol.Token{SlotVersion: version})
			return err
		})
	}
	_ = reads.Wait() // The tokens of an unlocated payee cover every shard.
}

// segmentReader implements receipt.SegmentReader for one call.
type segmentReader struct {
	ctx    context.Context
	client *Client

	wasUnavailable bool   // A read has failed that may succeed later.
	heads          *Heads // They are not older than the proofs that precede the call.
}

func (r *segmentReader) getHead(shard protocol.ShardID) (_ *protocol.ShardHeader, err error) {
	if r.heads == nil {
		if r.heads, err = r.client.readHeads(r.ctx, nil); err != nil {
			return nil, err
		}
	}
	return r.heads.Headers[shard], nil
}

func (r *segmentReader) FindInactiveHead(shard protocol.ShardID) (*protocol.ShardHeader, error) {
	head, err := r.getHead(shard)
	if err != nil || !head.IsInactive() {
		return nil, err
	}
	return head, nil
}

func (r *segmentReader) getSegment(request segmentRequest) (*receipt.IndexedSegment, error) {
	segment, err := r.client.segments.getSegment(r.ctx, request)
	r.wasUnavailable = r.wasUnavailable || errors.Is(err, errUnavailable)
	return segment, err
}

// ReadAfter doubles its distance from timestamp until it reaches a segment that the client's checkpoint can prove.
// The hashes of that segment's ancestors then prove the earlier blocks.
func (r *segmentReader) ReadAfter(shard protocol.ShardID, timestamp protocol.Timestamp) (*receipt.IndexedSegment, error) {
	// Rounding up lets transfers of about one age share a request, also one that fails.
	query := protocol.SegmentQuery{Shard: shard, Timestamp: timestamp | protocol.Timestamp(receipt.SegmentTimeResolution.Milliseconds()-1)}
	for step := receipt.SegmentTimeResolution; ; step *= 2 {
		segment, err := r.getSegment(segmentRequest{SegmentQuery: query})
		if !errors.Is(err, errBeforeCheckpoint) {
			return segment, err
		}
		heads, headsErr := r.client.readHeads(r.ctx, nil)
		if headsErr != nil || heads.Headers[shard].Timestamp <= timestamp {
			return nil, errors.Join(err, headsErr)
		}
		if query.Timestamp = query.Timestamp.Add(step); query.Timestamp >= heads.Headers[shard].Timestamp {
			return r.ReadParent(heads.Headers[shard])
		}
	}
}

func (r *segmentReader) ReadParent(child *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	return r.getSegment(newParentRequest(child))
}

func (r *segmentReader) ReadChild(parent *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	return r.getSegment(segmentRequest{SegmentQuery: protocol.SegmentQuery{Shard: parent.Shard, Height: parent.Height + 1}})
}
