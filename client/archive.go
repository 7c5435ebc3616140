package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const (
	// segmentTimeout is the first wait for a node that searches the holders of a segment.
	segmentTimeout = 8 * time.Second
	// maxInvalidSegments is the number of invalid answers from which a segment is unavailable. They never show that it
	// is pruned, because faulty validators answer while the honest holders are busy.
	maxInvalidSegments = 16
)

// errBeforeCheckpoint is the unproved claim that a segment is older than Options.Checkpoint. Like ErrPruned, it
// ends a read only if enough nodes fail to return the segment.
var errBeforeCheckpoint = fmt.Errorf("%w: the segment is from before the checkpoint", receipt.ErrRetiredEpoch)

// GetSegmentBefore returns verified blocks that include the parent of child, which must be final and above
// height 1. They come from the validators' archive of the last 24 hours, or from the store of a gateway among
// Options.URLs. If neither has them, the error is ErrPruned. A segment from before Options.Checkpoint has no root proof.
func (c *Client) GetSegmentBefore(ctx context.Context, child *protocol.ShardHeader) (*protocol.Segment, error) {
	return c.fetchSegment(ctx, newParentRequest(child))
}

// GetSegment is GetSegmentBefore for any query.
func (c *Client) GetSegment(ctx context.Context, query protocol.SegmentQuery) (*protocol.Segment, error) {
	return c.fetchSegment(ctx, segmentRequest{SegmentQuery: query})
}

// segmentRequest selects a segment.
type segmentRequest struct {
	protocol.SegmentQuery
	hash protocol.Hash // Of the block at Height; zero if it is unknown.

	endsIfUnavailable bool // See read.
}

func newParentRequest(child *protocol.ShardHeader) segmentRequest {
	return segmentRequest{SegmentQuery: protocol.SegmentQuery{Shard: child.Shard, Height: child.Height - 1}, hash: child.Parent}
}

func (r segmentRequest) matchesSegment(segment *protocol.Segment) bool {
	heights := segment.GetRange()
	return r.MatchesRange(heights) && (r.hash == protocol.Hash{} || segment.Blocks[r.Height-heights.FirstHeight].Header.Hash() == r.hash)
}

func (c *Client) fetchSegment(ctx context.Context, request segmentRequest) (segment *protocol.Segment, err error) {
	message := &salvorav1.GetSegmentRequest{Shard: uint32(request.Shard), Height: uint64(request.Height), TimestampMs: uint64(request.Timestamp)}
	var invalidCount int
	var isBeforeCheckpoint bool
	r := c.directory.newEntryRead(func(ctx context.Context, node *endpoint) error {
		service := salvorav1connect.NewArchiveServiceClient(node, node.url, connect.WithReadMaxBytes(2*protocol.MaxMessageSize))
		response, err := service.GetSegment(ctx, message)
		if err != nil {
			return err
		}
		segment, err = c.verifySegment(ctx, node, request, response.GetSegment())
		if err == nil {
			return nil
		}
		if errors.Is(err, errBeforeCheckpoint) {
			isBeforeCheckpoint, err = true, connect.NewError(connect.CodeNotFound, err)
		} else if invalidCount++; invalidCount >= maxInvalidSegments {
			err = fmt.Errorf("%w: %w", errUnavailable, err)
		}
		return fmt.Errorf("%w: %w", receipt.ErrBehind, err) // The node passes on what a holder sent, so it gets no penalty.
	})
	r.timeout, r.prunedQuorum, r.endsIfUnavailable = segmentTimeout, c.directory.getPrunedQuorum(), request.endsIfUnavailable
	if err = c.directory.runRead(ctx, r); isBeforeCheckpoint && errors.Is(err, ErrPruned) {
		err = errBeforeCheckpoint
	}
	if err != nil {
		return nil, fmt.Errorf("read %s from the archive: %w", request.SegmentQuery, err)
	}
	return segment, nil
}

func (c *Client) verifySegment(ctx context.Context, node *endpoint, request segmentRequest, data []byte) (*protocol.Segment, error) {
	segment := new(protocol.Segment)
	if err := codec.Decode(data, segment); err != nil {
		return nil, err
	}
	if err := segment.VerifyBlocks(); err != nil {
		return nil, err
	}
	if !request.matchesSegment(segment) {
		return nil, fmt.Errorf("%w: the segment has other blocks", protocol.ErrInvalidProof)
	}
	err := c.history.verifyHeader(ctx, node, &segment.Proof.Final)
	if !errors.Is(err, receipt.ErrRetiredEpoch) {
		return segment, err
	}
	if request.hash == (protocol.Hash{}) {
		return nil, errBeforeCheckpoint
	}
	// A validity period may begin before the checkpoint. The child's hash proves those blocks without a committee.
	linked := segment.Blocks[:request.Height-segment.Blocks[0].Header.Height+1]
	last := linked[len(linked)-1].Header
	if last.Epoch > c.initialCheckpoint.Epoch {
		return nil, err
	}
	return &protocol.Segment{Blocks: linked, Proof: protocol.BlockProof{Final: protocol.HeaderProof{Header: last}}}, nil
}
