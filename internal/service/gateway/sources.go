package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/protocol"
)

// blockSource supplies verified blocks for a gap.
type blockSource interface {
	// downloadSegment returns some of the blocks from firstHeight to the parent of child. The error is
	// nodepool.ErrPruned only if the source has said that it lacks them.
	downloadSegment(ctx context.Context, firstHeight protocol.Height, child *protocol.ShardHeader) (*protocol.Segment, error)
}

// archiveSource is the validators' archive, which deletes its oldest blocks first.
type archiveSource struct{ *reader.Reader }

// downloadSegment looks below lost blocks at doubling distances, so that they do not hide the earlier ones.
func (s archiveSource) downloadSegment(ctx context.Context, firstHeight protocol.Height, child *protocol.ShardHeader) (*protocol.Segment, error) {
	segment, err := s.GetSegmentBefore(ctx, child)
	probeCtx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	height, probeErr := child.Height-1, err
	for distance := protocol.Height(protocol.MaxSegmentBlocks); errors.Is(probeErr, nodepool.ErrPruned) && height > firstHeight; distance *= 2 {
		height -= min(distance, height-firstHeight)
		if segment, probeErr = s.GetSegment(probeCtx, protocol.SegmentQuery{Shard: child.Shard, Height: height}); probeErr == nil {
			return segment, nil
		}
	}
	return segment, err
}

// peerSource is another gateway, whose store can have gaps.
type peerSource struct{ *reader.Reader }

func (s peerSource) downloadSegment(ctx context.Context, firstHeight protocol.Height, child *protocol.ShardHeader) (*protocol.Segment, error) {
	findCtx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	height, err := s.FindStoredHeight(findCtx, child.Shard, child.Height-1)
	if err != nil {
		return nil, fmt.Errorf("a peer may have the blocks; start it, or remove its --peer flag: %w", err)
	}
	if height < firstHeight {
		return nil, nodepool.ErrPruned
	}
	return s.GetSegment(ctx, protocol.SegmentQuery{Shard: child.Shard, Height: height})
}
