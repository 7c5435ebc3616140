package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// A stream whose client leaves more than this unread is closed.
const (
	maxQueuedReports = 4096
	maxQueuedEvents  = 1 << 16
)

// streamIdleTimeout frees the slot of a stream that gets no data. All of its transfers have ended by then.
const streamIdleTimeout = 2 * query.MaxTimeout

// typicalProofSize is the size of a TransferProof whose path has two siblings.
const typicalProofSize = 160

type submitStream = connect.BidiStream[salvorav1.SubmitStreamRequest, salvorav1.SubmitStreamResponse]

// reportQueue passes reports from the query loop, which must never block, to a stream's writer.
type reportQueue struct {
	reports    chan *ingress.Report // Closed after the last report.
	eventCount atomic.Int64
	cancel     context.CancelCauseFunc
}

func (q *reportQueue) push(report *ingress.Report) {
	if q.eventCount.Add(countEvents(report)) <= maxQueuedEvents {
		select {
		case q.reports <- report:
			return
		default:
		}
	}
	q.cancel(fmt.Errorf("%w: the client has left over %d messages or %d events unread", query.ErrBusy, maxQueuedReports, maxQueuedEvents))
}

func countEvents(report *ingress.Report) int64 { return int64(len(report.Events) + len(report.Heads)) }

// requestSource returns the next message of a call, or io.EOF.
type requestSource func() (*salvorav1.SubmitStreamRequest, error)

func (s *service) SubmitStream(ctx context.Context, stream *submitStream) error {
	return s.serveBatches(ctx, stream.Receive, stream.Send)
}

func (s *service) SubmitBatch(ctx context.Context, request *salvorav1.SubmitStreamRequest, stream *connect.ServerStream[salvorav1.SubmitStreamResponse]) error {
	return s.serveBatches(ctx, newSingleRequestSource(request), stream.Send)
}

func newSingleRequestSource(request *salvorav1.SubmitStreamRequest) requestSource {
	isTaken := false
	return func() (*salvorav1.SubmitStreamRequest, error) {
		if isTaken {
			return nil, io.EOF
		}
		isTaken = true
		return request, nil
	}
}

// receiveMessage gives an oversized message a code that no client retries.
func receiveMessage(receive requestSource) (*salvorav1.SubmitStreamRequest, error) {
	request, err := receive()
	if connect.CodeOf(err) == connect.CodeResourceExhausted { // Connect's code for an oversized message.
		return nil, newInvalidArgument(fmt.Errorf("the message exceeds the limit of %d bytes", maxStreamMessageBytes))
	}
	return request, err
}

func (s *service) serveBatches(ctx context.Context, receive requestSource, send func(*salvorav1.SubmitStreamResponse) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	queue := &reportQueue{reports: make(chan *ingress.Report, maxQueuedReports), cancel: cancel}
	go func() {
		// Receive fails once the handler has returned, which ends this goroutine.
		if err := s.receiveBatches(ctx, receive, queue); err != nil {
			cancel(err)
		}
	}()
	for {
		select {
		case report, isOpen := <-queue.reports:
			if !isOpen {
				return convertError(context.Cause(ctx))
			}
			queue.eventCount.Add(-countEvents(report))
			if err := send(encodeReport(report)); err != nil {
				return err
			}
		case <-ctx.Done():
			return convertError(context.Cause(ctx))
		}
	}
}

// receiveBatches reads a message only after the loop has taken the previous one.
func (s *service) receiveBatches(ctx context.Context, receive requestSource, queue *reportQueue) error {
	var follower *ingress.Stream
	for {
		request, err := receiveMessage(receive)
		isEnd := errors.Is(err, io.EOF)
		if err != nil && !isEnd {
			return err
		}
		if follower == nil {
			if follower, err = s.openFollower(ctx, queue, request); err != nil {
				return err
			}
		}
		if isEnd {
			s.QueryLoop.Post(func() { follower.NotifyWhenIdle(func() { close(queue.reports) }) })
			return nil
		}
		if err := s.submitBatch(ctx, follower, request); err != nil {
			return err
		}
	}
}

func (s *service) openFollower(ctx context.Context, queue *reportQueue, first *salvorav1.SubmitStreamRequest) (*ingress.Stream, error) {
	client := getClient(ctx)
	options := ingress.StreamOptions{Client: getCaller(ctx).ID, Timeout: query.MaxTimeout, EndAtCommit: first.GetEndAtCommit(), ReportPending: first.GetReportPending()}
	options.OnReport = func(report *ingress.Report) {
		s.refusals.chargeReport(client, report)
		if ctx.Err() == nil {
			queue.push(report)
		}
	}
	return callLoop(ctx, s.QueryLoop, func(done func(*ingress.Stream, error)) {
		stream := s.Ingress.OpenStream(options)
		context.AfterFunc(ctx, func() { s.QueryLoop.Post(stream.Detach) })
		done(stream, nil)
	})
}

func (s *service) submitBatch(ctx context.Context, follower *ingress.Stream, request *salvorav1.SubmitStreamRequest) error {
	if err := s.refusals.checkClient(getClient(ctx)); err != nil {
		return err
	}
	transfers, after, err := parseBatch(request, len(s.Genesis.Shards))
	if err == nil {
		err = s.checkTokens(ctx, after, query.DefaultTimeout)
	}
	if err != nil {
		return err
	}
	_, err = callLoop(ctx, s.QueryLoop, func(done func(struct{}, error)) {
		follower.Add(transfers, after)
		done(struct{}{}, nil)
	})
	return err
}

func parseBatch(request *salvorav1.SubmitStreamRequest, shardCount int) ([]*protocol.Transfer, []protocol.Token, error) {
	if count := len(request.GetTransfers()); count > ingress.MaxBatchTransfers {
		return nil, nil, newInvalidArgument(fmt.Errorf("%d transfers in one message exceed the limit of %d", count, ingress.MaxBatchTransfers))
	}
	after, err := parseTokens(request.GetAfter(), shardCount)
	if err != nil {
		return nil, nil, newInvalidArgument(err)
	}
	transfers := make([]*protocol.Transfer, len(request.GetTransfers()))
	for index, data := range request.GetTransfers() {
		transfers[index] = new(protocol.Transfer)
		if err := codec.Decode(data, transfers[index]); err != nil {
			return nil, nil, newInvalidArgument(fmt.Errorf("transfer %d: %w", index, err))
		}
	}
	return transfers, after, nil
}

func encodeReport(report *ingress.Report) *salvorav1.SubmitStreamResponse {
	response := &salvorav1.SubmitStreamResponse{
		Events:      make([]*salvorav1.TransferEvent, len(report.Events)),
		HeaderProof: encodeOptional(report.Final),
		Heads:       encodeHeads(report.Heads),
	}
	// All events share two allocations.
	events := make([]salvorav1.TransferEvent, len(report.Events))
	proofs := make([]byte, 0, len(report.Events)*typicalProofSize)
	var previous *receipt.TransferProof // The latest one with an outcome path.
	var proof receipt.TransferProof
	for index := range report.Events {
		event, encoded := &report.Events[index], &events[index]
		response.Events[index] = encoded
		encoded.BodyHash, encoded.Status = event.BodyHash[:], salvorav1.Status(event.Status)
		encoded.Reason, encoded.RetryAfterMs = event.Reason, uint32(event.RetryAfter.Milliseconds())
		if encoded.BusyReason = salvorav1.BusyReason(event.BusyReason); event.Proof == nil {
			continue
		}
		if proof = *event.Proof; proof.State == nil {
			if previous != nil {
				proof.Path = proof.Path.TruncateAfter(previous.Path.Index)
			}
			previous = event.Proof
			if proof.Outcome.BodyHash == event.BodyHash {
				encoded.BodyHash = nil
			}
		}
		start := len(proofs)
		proofs = codec.Append(proofs, &proof)
		encoded.TransferProof = proofs[start:]
	}
	return response
}
