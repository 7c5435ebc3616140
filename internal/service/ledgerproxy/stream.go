package ledgerproxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

var errStreamComplete = errors.New("each transfer of the stream has had its last event")

// proxiedStream is the state of one ForwardStream call.
type proxiedStream struct {
	node      *nodepool.Endpoint
	call      *connect.BidiStreamForClientSimple[salvorav1.SubmitStreamRequest, salvorav1.SubmitStreamResponse]
	responses chan *salvorav1.SubmitStreamResponse

	mutex           sync.Mutex
	batch           proxiedBatch
	isRequestClosed bool
}

// ForwardStream passes the messages of receive, each with its decoded transfers, to one node's SubmitStream until io.EOF, and
// the verified answers to send. It fails as unavailable after a false answer. reserve returns either the function that
// frees a transfer's memory quota, or the event that refuses it. A call of receive may outlast ForwardStream, but none of send.
func (s StatusProxy) ForwardStream(
	ctx context.Context, receive func() (*salvorav1.SubmitStreamRequest, []*protocol.Transfer, error),
	reserve func(*protocol.Transfer) (release func(), refusal *salvorav1.TransferEvent), send func(*salvorav1.SubmitStreamResponse) error,
) (err error) {
	directory := s.reads.reader.Nodes
	stream := &proxiedStream{node: s.selector.SelectNode(true), batch: newProxiedBatch(s, reserve), responses: make(chan *salvorav1.SubmitStreamResponse)}
	defer stream.releaseTransfers()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ctx, stopWatch := directory.WatchLiveness(ctx, stream.node)
	defer stopWatch()
	if stream.call, err = stream.node.GetService().SubmitStream(ctx); err != nil {
		return stream.reportFailure(ctx, err)
	}
	// The transport notices the end of ctx only once its read of the request has ended.
	context.AfterFunc(ctx, func() { _ = stream.call.CloseRequest() })
	go func() {
		if err := stream.forwardRequests(ctx, receive); err != nil {
			cancel(err)
		}
	}()
	go func() {
		err := stream.verifyResponses(ctx)
		if !errors.Is(err, errStreamComplete) && ctx.Err() == nil {
			s.selector.AvoidNode(stream.node)
		}
		cancel(err)
		_ = stream.call.CloseResponse()
	}()
	for err == nil {
		select {
		case response := <-stream.responses:
			err = send(response)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	if errors.Is(err, errStreamComplete) {
		return nil
	} else if errors.Is(err, nodepool.ErrUnresponsive) {
		return newUnavailableError(stream.node, err)
	}
	return err
}

func (s *proxiedStream) releaseTransfers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.batch.releases) > 0 {
		s.batch.selector.AvoidNode(s.node)
	}
	s.batch.releaseTransfers()
}

func (s *proxiedStream) queueResponse(ctx context.Context, response *salvorav1.SubmitStreamResponse) {
	select {
	case s.responses <- response:
	case <-ctx.Done():
	}
}

// forwardRequests returns only errors of receive. verifyResponses gets those of the node.
func (s *proxiedStream) forwardRequests(ctx context.Context, receive func() (*salvorav1.SubmitStreamRequest, []*protocol.Transfer, error)) error {
	for isOpen := true; isOpen; {
		request, transfers, err := receive()
		if errors.Is(err, io.EOF) {
			s.mutex.Lock()
			s.isRequestClosed = true
			s.mutex.Unlock()
			_ = s.call.CloseRequest()
			break
		} else if err != nil {
			return err
		}
		forwarded, refusals := s.addTransfers(ctx, request, transfers)
		if isOpen = s.call.Send(forwarded) == nil; len(refusals) > 0 { // Even an empty message keeps the stream open.
			s.queueResponse(ctx, &salvorav1.SubmitStreamResponse{Events: refusals})
		}
	}
	return nil
}

// addTransfers returns the message for the node, without refused transfers and those that await their last event.
func (s *proxiedStream) addTransfers(
	ctx context.Context, request *salvorav1.SubmitStreamRequest, transfers []*protocol.Transfer,
) (forwarded *salvorav1.SubmitStreamRequest, refusals []*salvorav1.TransferEvent) {
	hashes := protocol.ComputeBodyHashes(transfers)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch.options == nil {
		s.batch.options = &salvorav1.SubmitStreamRequest{EndAtCommit: request.GetEndAtCommit()}
	}
	forwarded = &salvorav1.SubmitStreamRequest{After: request.GetAfter(), EndAtCommit: request.GetEndAtCommit(), ReportPending: request.GetReportPending()}
	for index, hash := range hashes {
		if s.batch.releases[hash] != nil || ctx.Err() != nil { // releaseTransfers may have run.
			continue
		}
		if refusal := s.batch.addTransfer(hash, transfers[index]); refusal != nil {
			refusals = append(refusals, refusal)
		} else {
			forwarded.Transfers = append(forwarded.Transfers, request.GetTransfers()[index])
		}
	}
	return forwarded, refusals
}

// verifyResponses returns errStreamComplete after the last event, or the error for the caller.
func (s *proxiedStream) verifyResponses(ctx context.Context) error {
	var positions receipt.SettledPositions
	for hasAnswered := false; ; hasAnswered = true {
		message, err := s.call.Receive()
		if err != nil {
			return s.convertReceiveError(ctx, err, hasAnswered)
		}
		s.mutex.Lock()
		verified, err := s.batch.verifyMessage(ctx, s.node, message, &positions)
		s.mutex.Unlock()
		if err != nil {
			return s.reportFailure(ctx, err)
		}
		if verified != nil {
			s.queueResponse(ctx, verified)
		}
	}
}

func (s *proxiedStream) convertReceiveError(ctx context.Context, err error, hasAnswered bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case errors.Is(err, io.EOF) && s.isRequestClosed && len(s.batch.releases) == 0:
		return errStreamComplete
	case errors.Is(err, io.EOF):
		return s.reportFailure(ctx, fmt.Errorf("the stream ended early, with %d transfers before their last event", len(s.batch.releases)))
	case connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeResourceExhausted:
		return err
	case hasAnswered: // The caller can cause this by reading slowly, so it must not count against the node.
		return newUnavailableError(s.node, err)
	}
	return s.reportFailure(ctx, err)
}

// reportFailure makes the caller's next stream prefer another node.
func (s *proxiedStream) reportFailure(ctx context.Context, cause error) error {
	if ctx.Err() == nil {
		s.batch.reads.reader.Nodes.Penalize(s.node, nodepool.ConditionSlow, time.Now())
	}
	return newUnavailableError(s.node, cause)
}
