package api

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxRelayedBatchBytes leaves the rest of maxRequestBytes for field tags and tokens.
	maxRelayedBatchBytes = maxRequestBytes * 3 / 4
	// A stream is not read while its open batches hold maxRelayedStreamBytes. Each also counts relayedCallBytes.
	maxRelayedStreamBytes = 16 << 20
	relayedCallBytes      = 16 << 10
)

// StatusRelay gets verified statuses from validators. client.StatusRelay implements and documents it.
type StatusRelay interface {
	FetchStatus(ctx context.Context, transfer *protocol.Transfer, timeout time.Duration, checksSignature bool,
		call func(context.Context, salvorav1connect.LedgerServiceClient) (*salvorav1.TransferStatus, error)) (*salvorav1.TransferStatus, error)
	RelayBatch(ctx context.Context, transfers []*protocol.Transfer, options *salvorav1.SubmitStreamRequest,
		send func(*salvorav1.SubmitStreamResponse, []protocol.Hash)) error
}

// NewStatusProxy adds Submit, AwaitStatus, SubmitBatch and SubmitStream to reads. It validates requests as a
// validator does, so that relay need not trust a node's invalid_argument.
func NewStatusProxy(reads salvorav1connect.LedgerServiceHandler, relay StatusRelay, shardCount int) salvorav1connect.LedgerServiceHandler {
	return &statusProxy{LedgerServiceHandler: reads, relay: relay, shardCount: shardCount}
}

type statusProxy struct {
	salvorav1connect.LedgerServiceHandler
	relay      StatusRelay
	shardCount int
}

func (p *statusProxy) GetBalance(ctx context.Context, request *salvorav1.GetBalanceRequest) (*salvorav1.GetBalanceResponse, error) {
	if _, _, _, err := parseBalanceRequest(request, p.shardCount); err != nil {
		return nil, newInvalidArgument(err)
	}
	return p.LedgerServiceHandler.GetBalance(ctx, request)
}

func (p *statusProxy) GetFinalBlocks(ctx context.Context, request *salvorav1.GetFinalBlocksRequest) (*salvorav1.GetFinalBlocksResponse, error) {
	if _, err := parseBlocksRequest(request, p.shardCount); err != nil {
		return nil, newInvalidArgument(err)
	}
	return p.LedgerServiceHandler.GetFinalBlocks(ctx, request)
}

func (p *statusProxy) Submit(ctx context.Context, request *salvorav1.SubmitRequest) (*salvorav1.SubmitResponse, error) {
	parsed, err := parseTransferRequest(request, request.GetAfter(), p.shardCount)
	if err != nil {
		return nil, err
	}
	result, err := p.relay.FetchStatus(ctx, parsed.transfer, parsed.timeout, true,
		func(ctx context.Context, node salvorav1connect.LedgerServiceClient) (*salvorav1.TransferStatus, error) {
			response, err := node.Submit(ctx, request)
			return response.GetResult(), err
		})
	return &salvorav1.SubmitResponse{Result: result}, err
}

func (p *statusProxy) AwaitStatus(ctx context.Context, request *salvorav1.AwaitStatusRequest) (*salvorav1.AwaitStatusResponse, error) {
	parsed, err := parseTransferRequest(request, nil, p.shardCount)
	if err != nil {
		return nil, err
	}
	result, err := p.relay.FetchStatus(ctx, parsed.transfer, parsed.timeout, false,
		func(ctx context.Context, node salvorav1connect.LedgerServiceClient) (*salvorav1.TransferStatus, error) {
			response, err := node.AwaitStatus(ctx, request)
			return response.GetResult(), err
		})
	return &salvorav1.AwaitStatusResponse{Result: result}, err
}

func (p *statusProxy) SubmitStream(ctx context.Context, stream *submitStream) error {
	return p.serveBatches(ctx, stream.Receive, stream.Send)
}

func (p *statusProxy) SubmitBatch(ctx context.Context, request *salvorav1.SubmitStreamRequest, stream *connect.ServerStream[salvorav1.SubmitStreamResponse]) error {
	return p.serveBatches(ctx, newSingleRequestSource(request), stream.Send)
}

func (p *statusProxy) serveBatches(ctx context.Context, receive requestSource, send func(*salvorav1.SubmitStreamResponse) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream := &relayedStream{proxy: p, cancel: cancel, responses: make(chan *salvorav1.SubmitStreamResponse), capacity: semaphore.NewWeighted(maxRelayedStreamBytes)}
	// Receive fails once the handler has returned, which ends this goroutine.
	go func() { cancel(stream.receiveBatches(ctx, receive)) }()
	for {
		select {
		case response := <-stream.responses:
			if err := send(response); err != nil {
				return err
			}
		case <-ctx.Done():
			if err := context.Cause(ctx); !errors.Is(err, errStreamComplete) {
				return err
			}
			return nil
		}
	}
}

var errStreamComplete = errors.New("each transfer of the stream has had its last event")

// relayedStream relays a stream's messages as concurrent batches, each of which can move to another node.
type relayedStream struct {
	proxy     *statusProxy
	cancel    context.CancelCauseFunc
	responses chan *salvorav1.SubmitStreamResponse
	capacity  *semaphore.Weighted
	undecided sync.Map // Its keys are the body hashes of the transfers that wait for an outcome.
}

// receiveBatches returns errStreamComplete after the last event, or the cause of a failure.
func (s *relayedStream) receiveBatches(ctx context.Context, receive requestSource) error {
	request, err := receiveMessage(receive)
	endAtCommit, reportPending := request.GetEndAtCommit(), request.GetReportPending()
	for ; err == nil; request, err = receiveMessage(receive) {
		transfers, _, err := parseBatch(request, s.proxy.shardCount)
		if err != nil {
			return err
		}
		options := &salvorav1.SubmitStreamRequest{After: request.GetAfter(), EndAtCommit: endAtCommit, ReportPending: reportPending}
		var batch []*protocol.Transfer
		byteCount := 0
		for index, transfer := range transfers {
			if _, isDuplicate := s.undecided.LoadOrStore(transfer.BodyHash(), nil); isDuplicate {
				continue
			}
			size := len(request.GetTransfers()[index])
			if byteCount+size > maxRelayedBatchBytes {
				s.startBatch(ctx, batch, byteCount, options)
				batch, byteCount = nil, 0
			}
			batch, byteCount = append(batch, transfer), byteCount+size
		}
		s.startBatch(ctx, batch, byteCount, options)
	}
	if errors.Is(err, io.EOF) && s.capacity.Acquire(ctx, maxRelayedStreamBytes) == nil {
		return errStreamComplete
	}
	return err
}

// startBatch waits for capacity, unless ctx ends.
func (s *relayedStream) startBatch(ctx context.Context, batch []*protocol.Transfer, byteCount int, options *salvorav1.SubmitStreamRequest) {
	weight := int64(byteCount + relayedCallBytes)
	if len(batch) == 0 || s.capacity.Acquire(ctx, weight) != nil {
		return
	}
	go func() {
		defer s.capacity.Release(weight)
		err := s.proxy.relay.RelayBatch(ctx, batch, options, func(response *salvorav1.SubmitStreamResponse, resolved []protocol.Hash) {
			for _, hash := range resolved {
				s.undecided.Delete(hash)
			}
			select {
			case s.responses <- response:
			case <-ctx.Done():
			}
		})
		if err != nil {
			s.cancel(err)
		}
	}()
}
