package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func (s *service) Submit(ctx context.Context, request *salvorav1.SubmitRequest) (*salvorav1.SubmitResponse, error) {
	client := getClient(ctx)
	if err := s.refusals.checkClient(client); err != nil {
		return nil, convertError(err)
	}
	result, err := s.followTransfer(ctx, client, request, request.GetAfter(), false)
	return &salvorav1.SubmitResponse{Result: result}, err
}

func (s *service) AwaitStatus(ctx context.Context, request *salvorav1.AwaitStatusRequest) (*salvorav1.AwaitStatusResponse, error) {
	result, err := s.followTransfer(ctx, getClient(ctx), request, nil, true)
	if result.GetStatus() == salvorav1.Status_STATUS_PENDING {
		// A member that only watches cannot tell whether anyone has submitted the transfer.
		result.Status, result.Reason = salvorav1.Status_STATUS_UNKNOWN, "the final state has no outcome for the transfer yet"
	}
	return &salvorav1.AwaitStatusResponse{Result: result}, err
}

// parsedRequest holds the fields of a valid transferRequest.
type parsedRequest struct {
	transfer *protocol.Transfer
	tokens   []protocol.Token
	waitFor  receipt.Status
	timeout  time.Duration
}

func parseTransferRequest(request transferRequest, after []string, shardCount int) (*parsedRequest, error) {
	transfer, transferErr := parseTransfer(request)
	tokens, tokenErr := parseTokens(after, shardCount)
	waitFor, waitErr := parseWaitFor(request.GetWaitFor())
	timeout, timeoutErr := parseTimeout(request.GetTimeoutMs())
	if err := cmp.Or(transferErr, tokenErr, waitErr, timeoutErr); err != nil {
		return nil, newInvalidArgument(err)
	}
	return &parsedRequest{transfer, tokens, waitFor, timeout}, nil
}

// followTransfer returns the transfer's status once it reaches wait_for, ends or times out.
func (s *service) followTransfer(ctx context.Context, client string, request transferRequest, after []string, watchOnly bool) (*salvorav1.TransferStatus, error) {
	parsed, err := parseTransferRequest(request, after, len(s.Genesis.Shards))
	if err != nil {
		return nil, err
	}
	if err := s.checkTokens(ctx, parsed.tokens, parsed.timeout); err != nil {
		return nil, err
	}
	// A submission outlives its call, so that a pending transfer is still forwarded.
	options := ingress.StreamOptions{Client: getClientID(client), Timeout: query.MaxTimeout, WatchOnly: watchOnly, ReportPending: true}
	if watchOnly {
		options.Timeout = parsed.timeout
	}
	call := &transferCall{results: make(chan *progress, 1)}
	call.latest.event.Result = receipt.Result{Status: receipt.StatusUnknown, Reason: "no member of the payer's committee has accepted the request yet"}
	options.OnReport = func(report *ingress.Report) {
		if s.refusals.chargeReport(client, report); !call.isFinished && call.latest.applyReport(report, parsed.waitFor) {
			call.finishCall()
		}
	}
	s.QueryLoop.Post(func() {
		if call.stream = s.Ingress.OpenStream(options); ctx.Err() == nil {
			call.stream.Add([]*protocol.Transfer{parsed.transfer}, parsed.tokens)
		}
	})
	timer := time.AfterFunc(parsed.timeout, func() { s.QueryLoop.Post(call.finishCall) })
	defer timer.Stop()
	select {
	case result := <-call.results:
		if result.event.Status == receipt.StatusInvalid {
			return nil, newInvalidArgument(errors.New(result.event.Reason))
		}
		return result.encodeStatus(), nil
	case <-ctx.Done():
		s.QueryLoop.Post(call.finishCall)
		return nil, ctx.Err()
	}
}

// transferCall is the state of one followTransfer call on the query loop.
type transferCall struct {
	stream     *ingress.Stream
	latest     progress
	results    chan *progress // Gets latest, which then no longer changes.
	isFinished bool
}

func (c *transferCall) finishCall() {
	if c.stream.Detach(); !c.isFinished { // Detach may report, and so finish the call.
		c.isFinished = true
		c.results <- &c.latest
	}
}

// progress accumulates the reports about one transfer.
type progress struct {
	event ingress.Event
	final *protocol.HeaderProof
	heads []*protocol.HeaderProof
}

// applyReport reports whether the wait is over.
func (p *progress) applyReport(report *ingress.Report, waitFor receipt.Status) bool {
	event := report.Events[len(report.Events)-1] // A refusal may follow StatusPending in one report.
	switch {
	case event.Status == receipt.StatusSettled:
		p.event.Status, p.heads = event.Status, report.Heads
	case !p.event.Status.IsProven(): // A timeout must not hide that the transfer is committed.
		p.event, p.final = event, report.Final
	}
	isIntermediate := event.Status == receipt.StatusPending || event.Status == receipt.StatusCommitted
	return !isIntermediate || event.Status >= waitFor
}

func (p *progress) encodeStatus() *salvorav1.TransferStatus {
	status := &salvorav1.TransferStatus{
		Status:        salvorav1.Status(p.event.Status),
		Reason:        p.event.Reason,
		BusyReason:    salvorav1.BusyReason(p.event.BusyReason),
		RetryAfterMs:  uint32(p.event.RetryAfter.Milliseconds()),
		HeaderProof:   encodeOptional(p.final),
		TransferProof: encodeOptional(p.event.Proof),
		Heads:         encodeHeads(p.heads),
	}
	for _, token := range p.event.Tokens {
		status.Tokens = append(status.Tokens, token.String())
	}
	return status
}
