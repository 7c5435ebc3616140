package reader

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/client/nodepool"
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

// GetSegmentBefore implements client.Client.GetSegmentBefore.
func (r *Reader) GetSegmentBefore(ctx context.Context, child *protocol.ShardHeader) (*protocol.Segment, error) {
	return r.fetchSegment(ctx, newParentRequest(child))
}

// GetSegment implements client.Client.GetSegment.
func (r *Reader) GetSegment(ctx context.Context, query protocol.SegmentQuery) (*protocol.Segment, error) {
	return r.fetchSegment(ctx, segmentRequest{SegmentQuery: query})
}

// GetSegmentFrom is GetSegment with source as the only node.
func (r *Reader) GetSegmentFrom(ctx context.Context, source *nodepool.Endpoint, query protocol.SegmentQuery) (*protocol.Segment, error) {
	return r.fetchSegment(ctx, segmentRequest{SegmentQuery: query, source: source})
}

// segmentRequest selects a segment.
type segmentRequest struct {
	protocol.SegmentQuery
	hash protocol.Hash // Of the block at Height; zero if it is unknown.

	source            *nodepool.Endpoint // Nil for the entry nodes.
	endsIfUnavailable bool               // See nodepool.Read.
	isPrefetch        bool               // It goes to a random node, and no caller waits for it.
}

func newParentRequest(child *protocol.ShardHeader) segmentRequest {
	return segmentRequest{SegmentQuery: protocol.SegmentQuery{Shard: child.Shard, Height: child.Height - 1}, hash: child.Parent}
}

func (r segmentRequest) matchesSegment(segment *protocol.Segment) bool {
	heights := segment.GetRange()
	return r.MatchesRange(heights) && (r.hash == protocol.Hash{} || segment.Blocks[r.Height-heights.FirstHeight].Header.Hash() == r.hash)
}

func (r *Reader) fetchSegment(ctx context.Context, request segmentRequest) (segment *protocol.Segment, err error) {
	message := &salvorav1.GetSegmentRequest{Shard: uint32(request.Shard), Height: uint64(request.Height), TimestampMs: uint64(request.Timestamp)}
	var invalidCount int
	var isBeforeCheckpoint bool
	read := r.Nodes.NewEntryRead(func(ctx context.Context, node *nodepool.Endpoint) error {
		service := salvorav1connect.NewArchiveServiceClient(node, node.URL, connect.WithReadMaxBytes(2*protocol.MaxMessageSize))
		response, err := service.GetSegment(ctx, message)
		if err != nil {
			return err
		}
		segment, err = r.verifySegment(ctx, node, request, response.GetSegment())
		if err == nil {
			return nil
		}
		if errors.Is(err, errBeforeCheckpoint) {
			isBeforeCheckpoint, err = true, connect.NewError(connect.CodeNotFound, err)
		} else if invalidCount++; invalidCount >= maxInvalidSegments {
			err = fmt.Errorf("%w: %w", nodepool.ErrUnavailable, err)
		}
		return fmt.Errorf("%w: %w", receipt.ErrBehind, err) // The node passes on what a holder sent, so it gets no penalty.
	})
	read.Timeout, read.PrunedQuorum, read.EndsIfUnavailable = segmentTimeout, r.Nodes.GetPrunedQuorum(), request.endsIfUnavailable
	if request.source != nil {
		read.PrunedQuorum, read.SelectNode = 1, func(int, *nodepool.Endpoint, error) *nodepool.Endpoint { return request.source }
	}
	if request.isPrefetch {
		read.PrunedQuorum = 1
		read.Timeout *= bulkTimeoutFactor // Concurrent downloads share the client's link.
		read.SelectNode = func(_ int, previous *nodepool.Endpoint, _ error) *nodepool.Endpoint {
			return r.Nodes.SelectRandom(previous, time.Now())
		}
	}
	if err = r.Nodes.RunRead(ctx, read); isBeforeCheckpoint && errors.Is(err, nodepool.ErrPruned) {
		err = errBeforeCheckpoint
	}
	if err != nil {
		return nil, fmt.Errorf("read %s from the archive: %w", request.SegmentQuery, err)
	}
	return segment, nil
}

func (r *Reader) verifySegment(ctx context.Context, node *nodepool.Endpoint, request segmentRequest, data []byte) (*protocol.Segment, error) {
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
	err := r.History.VerifyHeader(ctx, node, &segment.Proof.Final)
	if !errors.Is(err, receipt.ErrRetiredEpoch) {
		return segment, err
	}
	if request.hash == (protocol.Hash{}) {
		return nil, errBeforeCheckpoint
	}
	// A validity period may begin before the checkpoint. The child's hash proves those blocks without a committee.
	linked := segment.Blocks[:request.Height-segment.Blocks[0].Header.Height+1]
	last := linked[len(linked)-1].Header
	if last.Epoch > r.InitialCheckpoint.Epoch {
		return nil, err
	}
	return &protocol.Segment{Blocks: linked, Proof: protocol.BlockProof{Final: protocol.HeaderProof{Header: last}}}, nil
}

// FindStoredHeight returns the highest height of shard up to maxHeight that a gateway among Options.URLs claims
// to store, or 0.
func (r *Reader) FindStoredHeight(ctx context.Context, shard protocol.ShardID, maxHeight protocol.Height) (height protocol.Height, err error) {
	err = r.Nodes.RunRead(ctx, r.Nodes.NewEntryRead(func(ctx context.Context, node *nodepool.Endpoint) error {
		service := salvorav1connect.NewGatewayServiceClient(node, node.URL, connect.WithReadMaxBytes(protocol.MaxMessageSize))
		response, err := service.FindStoredBlock(ctx, &salvorav1.FindStoredBlockRequest{Shard: uint32(shard), MaxHeight: uint64(maxHeight)})
		height = min(protocol.Height(response.GetHeight()), maxHeight)
		return err
	}))
	return height, err
}

// PollSegment is GetSegment for a proxy. Instead of waiting for an unavailable segment, it fails with connect.CodeUnavailable.
func (r *Reader) PollSegment(ctx context.Context, query protocol.SegmentQuery) (*protocol.Segment, error) {
	segment, err := r.fetchSegment(ctx, segmentRequest{SegmentQuery: query, endsIfUnavailable: true})
	if errors.Is(err, nodepool.ErrUnavailable) {
		err = connect.NewError(connect.CodeUnavailable, err)
	}
	return segment, err
}
