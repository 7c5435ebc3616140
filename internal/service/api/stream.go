package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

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
	cancel context.CancelCauseFunc
	signal chan struct{} // Holds a value after a change.

	mutex      sync.Mutex
	reports    []*ingress.Report
	eventCount int
	isClosed   bool
}

func newReportQueue(cancel context.CancelCauseFunc) *reportQueue {
	return &reportQueue{cancel: cancel, signal: make(chan struct{}, 1)}
}

// pushReport ends the queue if report is nil.
func (q *reportQueue) pushReport(report *ingress.Report) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case report == nil:
		q.isClosed = true
	case len(q.reports) < maxQueuedReports && q.eventCount+countEvents(report) <= maxQueuedEvents:
		q.reports, q.eventCount = append(q.reports, report), q.eventCount+countEvents(report)
	default:
		q.cancel(fmt.Errorf("%w: the client has left over %d messages or %d events unread", query.ErrBusy, maxQueuedReports, maxQueuedEvents))
	}
	select {
	case q.signal <- struct{}{}:
	default:
	}
}

// popReport returns nil if no report waits.
func (q *reportQueue) popReport() (report *ingress.Report, isClosed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.reports) > 0 {
		report, q.reports[0], q.reports = q.reports[0], nil, q.reports[1:]
		q.eventCount -= countEvents(report)
	}
	return report, q.isClosed
}

// sendReports returns after the last report, or when ctx ends.
func (q *reportQueue) sendReports(ctx context.Context, send func(*salvorav1.SubmitStreamResponse) error) error {
	for ctx.Err() == nil {
		switch report, isClosed := q.popReport(); {
		case report != nil:
			if err := send(encodeReport(report)); err != nil {
				return err
			}
		case isClosed:
			return convertError(context.Cause(ctx))
		default:
			select {
			case <-q.signal:
			case <-ctx.Done():
			}
		}
	}
	return convertError(context.Cause(ctx))
}

func countEvents(report *ingress.Report) int { return len(report.Events) + len(report.Heads) }

// messageReceiver lets another goroutine read the messages of a stream, which it must not do after the handler has returned.
type messageReceiver struct {
	mutex  sync.Mutex
	stream *submitStream // Nil after stopReceiving.
}

// receiveMessage returns io.EOF after the last message. It gives an oversized one a code that no client retries.
func (r *messageReceiver) receiveMessage() (*salvorav1.SubmitStreamRequest, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stream == nil {
		return nil, context.Canceled
	}
	request, err := r.stream.Receive()
	if connect.CodeOf(err) == connect.CodeResourceExhausted { // Connect's code for an oversized message.
		return nil, newInvalidArgument(fmt.Errorf("the message exceeds the limit of %d bytes", maxStreamMessageBytes))
	}
	return request, err
}

// stopReceiving interrupts a call of receiveMessage, and waits for its end. ctx is the handler's.
func (r *messageReceiver) stopReceiving(ctx context.Context) {
	_ = ctx.Value(requestBodyKey{}).(io.Closer).Close() // An HTTP/2 body has no error to report.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stream = nil
}

func (s *service) SubmitStream(ctx context.Context, stream *submitStream) error {
	receiver := &messageReceiver{stream: stream}
	defer receiver.stopReceiving(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	queue := newReportQueue(cancel)
	go func() {
		if err := s.receiveBatches(ctx, receiver, queue); err != nil {
			cancel(err)
		}
	}()
	return queue.sendReports(ctx, stream.Send)
}

func (s *service) SubmitBatch(ctx context.Context, request *salvorav1.SubmitStreamRequest, stream *connect.ServerStream[salvorav1.SubmitStreamResponse]) error {
	transfers, after, err := s.checkBatch(ctx, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	queue := newReportQueue(cancel)
	options := s.newStreamOptions(ctx, queue, request)
	s.QueryLoop.Post(func() {
		if ctx.Err() == nil {
			follower := s.openFollower(ctx, options)
			follower.Add(transfers, after)
			follower.NotifyWhenIdle(func() { queue.pushReport(nil) })
		}
	})
	return queue.sendReports(ctx, stream.Send)
}

// receiveBatches reads a message only after the loop has taken the previous one.
func (s *service) receiveBatches(ctx context.Context, receiver *messageReceiver, queue *reportQueue) error {
	var follower *ingress.Stream
	for {
		request, err := receiver.receiveMessage()
		isEnd := errors.Is(err, io.EOF)
		if err != nil && !isEnd {
			return err
		}
		if follower == nil {
			options := s.newStreamOptions(ctx, queue, request)
			if follower, err = callLoop(ctx, s.QueryLoop, func(done func(*ingress.Stream, error)) { done(s.openFollower(ctx, options), nil) }); err != nil {
				return err
			}
		}
		if isEnd {
			s.QueryLoop.Post(func() { follower.NotifyWhenIdle(func() { queue.pushReport(nil) }) })
			return nil
		}
		transfers, after, err := s.checkBatch(ctx, request)
		if err == nil {
			_, err = callLoop(ctx, s.QueryLoop, func(done func(struct{}, error)) {
				follower.Add(transfers, after)
				done(struct{}{}, nil)
			})
		}
		if err != nil {
			return err
		}
	}
}

func (s *service) newStreamOptions(ctx context.Context, queue *reportQueue, first *salvorav1.SubmitStreamRequest) ingress.StreamOptions {
	client := getClient(ctx)
	return ingress.StreamOptions{
		Client: getClientID(client), Timeout: query.MaxTimeout, EndAtCommit: first.GetEndAtCommit(), ReportPending: first.GetReportPending(),
		OnReport: func(report *ingress.Report) {
			s.refusals.chargeReport(client, report)
			if ctx.Err() == nil {
				queue.pushReport(report)
			}
		},
	}
}

// openFollower returns a stream that detaches when ctx ends. It runs on QueryLoop.
func (s *service) openFollower(ctx context.Context, options ingress.StreamOptions) *ingress.Stream {
	stream := s.Ingress.OpenStream(options)
	context.AfterFunc(ctx, func() { s.QueryLoop.Post(stream.Detach) })
	return stream
}

func (s *service) checkBatch(ctx context.Context, request *salvorav1.SubmitStreamRequest) ([]*protocol.Transfer, []protocol.Token, error) {
	if err := s.refusals.checkClient(getClient(ctx)); err != nil {
		return nil, nil, convertError(err)
	}
	transfers, after, err := parseBatch(request, len(s.Genesis.Shards))
	if err == nil {
		err = s.checkTokens(ctx, after, query.DefaultTimeout)
	}
	return transfers, after, convertError(err)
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
