package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/retry"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxBatchBytes keeps a request within the API's limits of 128 KiB and 1,024 transfers.
	maxBatchBytes = 96 << 10
	// batchTimeout outlasts the time for which a node follows a transfer.
	batchTimeout = 40 * time.Second
)

// runBatch passes the answers of one SubmitBatch call to the tracker.
func (t *tracker) runBatch(node *endpoint, request *salvorav1.SubmitStreamRequest, sent []*submission) {
	if err := t.receiveReports(node, request, sent); err != nil {
		t.client.directory.penalize(node, conditionFailed, time.Now())
		t.postTask(func() { t.core.HandleFailure(node.id, node.describeError(err), t.getElapsed()) })
	}
}

// receiveReports verifies headers and outcome paths on the caller's goroutine.
func (t *tracker) receiveReports(node *endpoint, request *salvorav1.SubmitStreamRequest, sent []*submission) error {
	return callSubmitBatch(t.ctx, node, request, func(ctx context.Context, message *salvorav1.SubmitStreamResponse) error {
		final, events, err := t.client.decodeReport(ctx, node, message, false)
		if err != nil {
			return err
		}
		acknowledged := sent
		sent = nil
		t.postTask(func() {
			now := t.getElapsed()
			for _, s := range acknowledged {
				t.core.HandleAcknowledgment(node.id, &s.Transfer, now)
			}
			if t.core.HandleReport(node.id, final, events, now) != nil {
				t.client.directory.penalize(node, conditionFailed, time.Now())
			}
		})
		return nil
	})
}

// callSubmitBatch passes each message of node's answer to onMessage, until that fails.
func callSubmitBatch(
	ctx context.Context, node *endpoint, request *salvorav1.SubmitStreamRequest, onMessage func(context.Context, *salvorav1.SubmitStreamResponse) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	call, err := node.getService().SubmitBatch(ctx, request)
	if err != nil {
		return err
	}
	defer func() {
		cancel() // Close would otherwise wait for the node.
		_ = call.Close()
	}()
	for call.Receive() {
		if err := onMessage(ctx, call.Msg()); err != nil {
			return err
		}
	}
	return call.Err()
}

// decodeReport verifies the header proof of message, if any, and its outcome paths. With allowsSettled, a settled
// event decodes as a claim, which the caller must check against the heads.
func (c *Client) decodeReport(
	ctx context.Context, node *endpoint, message *salvorav1.SubmitStreamResponse, allowsSettled bool,
) (final *protocol.HeaderProof, events []retry.Event, err error) {
	var paths *merkle.SequenceVerifier
	if data := message.GetHeaderProof(); len(data) > 0 {
		if final, err = c.verifier.decodeHeader(ctx, node, data); err != nil {
			return nil, nil, err
		}
		paths = &merkle.SequenceVerifier{Root: final.Header.OutcomeRoot}
	}
	events = make([]retry.Event, len(message.GetEvents()))
	for index, claim := range message.GetEvents() {
		if hash := claim.GetBodyHash(); allowsSettled && claim.GetStatus() == salvorav1.Status_STATUS_SETTLED && len(hash) == len(protocol.Hash{}) {
			events[index].Status, events[index].BodyHash = StatusSettled, protocol.Hash(hash)
		} else if events[index], err = decodeEvent(claim, paths); err != nil {
			return nil, nil, err
		}
	}
	return final, events, nil
}

// buildRequest takes the longest prefix of queued that fits in a message and has the same tokens.
func buildRequest(queued []*submission) *salvorav1.SubmitStreamRequest {
	request, size := &salvorav1.SubmitStreamRequest{After: queued[0].after, EndAtCommit: true, ReportPending: true}, 0
	for _, s := range queued {
		size += len(s.encoding)
		if size > maxBatchBytes || !slices.Equal(s.after, request.GetAfter()) {
			break
		}
		request.Transfers = append(request.Transfers, s.encoding)
	}
	return request
}

// decodeEvent verifies an outcome path with paths, which is nil if the message has no header proof.
func decodeEvent(claim *salvorav1.TransferEvent, paths *merkle.SequenceVerifier) (event retry.Event, err error) {
	bodyHash := claim.GetBodyHash()
	switch {
	case claim.GetStatus() < salvorav1.Status_STATUS_COMMITTED:
		event.Status, event.Reason, event.BusyReason = Status(claim.GetStatus()), claim.GetReason(), claim.GetBusyReason()
		event.RetryAfter = time.Duration(claim.GetRetryAfterMs()) * time.Millisecond
	case paths == nil:
		return event, fmt.Errorf("%w: %s without a header proof", protocol.ErrInvalidProof, claim.GetStatus())
	default:
		event.Proof = new(receipt.TransferProof)
		if err := codec.Decode(claim.GetTransferProof(), event.Proof); err != nil {
			return event, err
		}
	}
	if proof := event.Proof; proof != nil && proof.State == nil {
		if err := paths.VerifyPath(proof.Path, proof.Outcome.Hash()); err != nil {
			return event, fmt.Errorf("%w of outcome %s: %w", protocol.ErrInvalidProof, proof.Outcome.Key, err)
		}
		if event.IsPathVerified = true; len(bodyHash) == 0 {
			bodyHash = proof.Outcome.BodyHash[:]
		}
	}
	if len(bodyHash) != len(event.BodyHash) {
		return event, fmt.Errorf("event's body hash has %d bytes, expected %d", len(bodyHash), len(event.BodyHash))
	}
	event.BodyHash = protocol.Hash(bodyHash)
	return event, nil
}
