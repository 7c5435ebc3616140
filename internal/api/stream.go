package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// A stream whose client leaves more than this unread is closed.
const (
	maxQueuedReports = 4096
	maxQueuedEvents  = 1 << 16
)

// streamIdleTimeout frees the slot of a stream that gets no message. All of its transfers have ended by then.
const streamIdleTimeout = 2 * query.MaxTimeout

type submitStream = connect.BidiStream[salvorav1.SubmitStreamRequest, salvorav1.SubmitStreamResponse]

// reportQueue passes reports from the query loop, which must never block, to a stream's writer.
type reportQueue struct {
	reports    chan *query.Report // Closed after the last report.
	eventCount atomic.Int64
	cancel     context.CancelCauseFunc
}

func (q *reportQueue) push(report *query.Report) {
	if q.eventCount.Add(countEvents(report)) <= maxQueuedEvents {
		select {
		case q.reports <- report:
			return
		default:
		}
	}
	q.cancel(fmt.Errorf("%w: the client has left over %d messages or %d events unread", query.ErrBusy, maxQueuedReports, maxQueuedEvents))
}

func countEvents(report *query.Report) int64 { return int64(len(report.Events) + len(report.Heads)) }

func (s *service) SubmitStream(ctx context.Context, stream *submitStream) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	queue := &reportQueue{reports: make(chan *query.Report, maxQueuedReports), cancel: cancel}
	go func() {
		// Receive fails once the handler has returned, which ends this goroutine.
		if err := s.receiveBatches(ctx, stream, queue); err != nil {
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
			if err := stream.Send(encodeReport(report)); err != nil {
				return err
			}
		case <-ctx.Done():
			return convertError(context.Cause(ctx))
		}
	}
}

// receiveBatches reads a message only after the loop has taken the previous one.
func (s *service) receiveBatches(ctx context.Context, stream *submitStream, queue *reportQueue) error {
	client := getClient(ctx)
	follower, err := callLoop(ctx, s.QueryLoop, func(done func(*query.Stream, error)) {
		done(s.Query.OpenStream(query.StreamOptions{Client: client, Timeout: query.MaxTimeout, OnReport: func(report *query.Report) {
			s.refusals.chargeReport(client, report)
			if ctx.Err() == nil {
				queue.push(report)
			}
		}}), nil)
	})
	idleTimer := time.AfterFunc(streamIdleTimeout, func() {
		queue.cancel(fmt.Errorf("%w: the stream got no message for %v", context.DeadlineExceeded, streamIdleTimeout))
	})
	defer idleTimer.Stop()
	for ; err == nil; idleTimer.Reset(streamIdleTimeout) {
		var request *salvorav1.SubmitStreamRequest
		if request, err = stream.Receive(); errors.Is(err, io.EOF) {
			s.QueryLoop.Post(func() { follower.NotifyWhenIdle(func() { close(queue.reports) }) })
			return nil
		}
		if err == nil {
			err = s.submitBatch(ctx, follower, request)
		}
	}
	return err
}

func (s *service) submitBatch(ctx context.Context, follower *query.Stream, request *salvorav1.SubmitStreamRequest) error {
	if err := s.refusals.checkClient(getClient(ctx)); err != nil {
		return err
	}
	if count := len(request.GetTransfers()); count > query.MaxBatchTransfers {
		return newInvalidArgument(fmt.Errorf("%d transfers in one message exceed the limit of %d", count, query.MaxBatchTransfers))
	}
	after, err := parseTokens(request.GetAfter(), len(s.Genesis.Shards))
	if err != nil {
		return newInvalidArgument(err)
	}
	transfers := make([]*protocol.Transfer, len(request.GetTransfers()))
	for index, data := range request.GetTransfers() {
		transfers[index] = new(protocol.Transfer)
		if err := codec.Decode(data, transfers[index]); err != nil {
			return newInvalidArgument(fmt.Errorf("transfer %d: %w", index, err))
		}
	}
	_, err = callLoop(ctx, s.QueryLoop, func(done func(struct{}, error)) {
		follower.Add(transfers, after)
		done(struct{}{}, nil)
	})
	return err
}

func encodeReport(report *query.Report) *salvorav1.SubmitStreamResponse {
	response := &salvorav1.SubmitStreamResponse{
		Events:      make([]*salvorav1.TransferEvent, len(report.Events)),
		HeaderProof: encodeOptional(report.Final),
		Heads:       encodeHeads(report.Heads),
	}
	for index := range report.Events {
		event := &report.Events[index]
		response.Events[index] = &salvorav1.TransferEvent{
			BodyHash:      event.BodyHash[:],
			Status:        salvorav1.Status(event.Status),
			Reason:        event.Reason,
			RetryAfterMs:  uint32(event.RetryAfter.Milliseconds()),
			TransferProof: encodeOptional(event.Proof),
		}
	}
	return response
}
