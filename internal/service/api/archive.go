package api

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/archive"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// SegmentSource returns an encoded protocol.Segment, or an error that wraps archive.ErrNotFound.
type SegmentSource func(context.Context, protocol.SegmentQuery) ([]byte, error)

// archiveService implements salvorav1connect.ArchiveServiceHandler.
type archiveService struct {
	shardCount   int
	fetchSegment SegmentSource
}

// AddArchiveRoute serves ArchiveService from source.
func AddArchiveRoute(mux *http.ServeMux, shardCount int, source SegmentSource) {
	path, handler := salvorav1connect.NewArchiveServiceHandler(archiveService{shardCount, source}, newHandlerOptions())
	mux.Handle(path, limitConcurrency(limitUnaryCall(handler, maxRequestBytes), "segment reads", maxBulkReads))
}

func (s *service) fetchSegment(ctx context.Context, query protocol.SegmentQuery) ([]byte, error) {
	caller := archive.Caller{ID: getClient(ctx), HasLeft: func() bool { return ctx.Err() != nil }}
	return callLoop(ctx, s.QueryLoop, func(done func([]byte, error)) { s.Archive.FetchSegment(caller, query, done) })
}

// readArchivedBlocks returns encoded blocks from height from on, for an inactive shard, which no committee serves.
func (s *service) readArchivedBlocks(ctx context.Context, shard protocol.ShardID, from protocol.Height) (blocks [][]byte, err error) {
	var segment protocol.Segment
	data, err := s.fetchSegment(ctx, protocol.SegmentQuery{Shard: shard, Height: from})
	if err != nil {
		return nil, convertArchiveError(err)
	}
	err = codec.Decode(data, &segment)
	for _, block := range segment.Blocks {
		if err == nil && block.Header.Height >= from {
			blocks = append(blocks, codec.Encode(block))
		}
	}
	return blocks, err
}

func convertArchiveError(err error) error {
	switch {
	case errors.Is(err, archive.ErrNotFound):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, archive.ErrUnavailable):
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

func (s archiveService) GetSegment(ctx context.Context, request *salvorav1.GetSegmentRequest) (*salvorav1.GetSegmentResponse, error) {
	shard, err := parseShard(request.GetShard(), s.shardCount)
	if err != nil {
		return nil, newInvalidArgument(err)
	}
	data, err := s.fetchSegment(ctx, protocol.SegmentQuery{
		Shard: shard, Height: protocol.Height(request.GetHeight()), Timestamp: protocol.Timestamp(request.GetTimestampMs()),
	})
	switch {
	case err != nil:
		return nil, convertArchiveError(err)
	case request.GetTransfersOnly():
		return extractTransfers(data)
	}
	return &salvorav1.GetSegmentResponse{Segment: data}, nil
}

func extractTransfers(encodedSegment []byte) (*salvorav1.GetSegmentResponse, error) {
	var segment protocol.Segment
	if err := codec.Decode(encodedSegment, &segment); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err) // A holder has lied.
	}
	response := &salvorav1.GetSegmentResponse{BlockProof: codec.Encode(&segment.Proof), Parent: encodeOptional(segment.Parent)}
	for _, block := range segment.Blocks {
		message := &salvorav1.BlockTransfers{Header: codec.Encode(&block.Header), FirstLeaf: block.Body.ComputePayloadLeaves()[0][:]}
		for _, transfer := range block.Body.Transfers {
			message.Transfers = append(message.Transfers, codec.Encode(transfer))
		}
		for _, debit := range block.Body.Debits {
			message.Debits = append(message.Debits, codec.Encode(&debit))
		}
		response.Blocks = append(response.Blocks, message)
	}
	return response, nil
}
