package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/retry"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// relayedTransfer is what the caller of a batch has been told about one transfer.
type relayedTransfer struct {
	signed *protocol.Transfer
	result receipt.Result
	isDone bool
}

// relayedBatch is the state of one RelayBatch call.
type relayedBatch struct {
	relay     relay
	options   *salvorav1.SubmitStreamRequest
	transfers map[protocol.Hash]relayedTransfer // By body hash.
	send      func(*salvorav1.SubmitStreamResponse, []protocol.Hash)
}

// RelayBatch submits transfers with the other fields of options. They must be distinct and fit in one SubmitBatch call.
// send gets each verified message, and the body hashes of the transfers whose wait for an outcome it ends.
// After a node's failure, the transfers that have not had their last event go to another node.
func (s StatusRelay) RelayBatch(
	ctx context.Context, transfers []*protocol.Transfer, options *salvorav1.SubmitStreamRequest,
	send func(*salvorav1.SubmitStreamResponse, []protocol.Hash),
) error {
	b := &relayedBatch{relay: s.relay, options: options, send: send, transfers: make(map[protocol.Hash]relayedTransfer)}
	hashes := protocol.ComputeBodyHashes(transfers)
	for index, hash := range hashes {
		b.transfers[hash] = relayedTransfer{signed: transfers[index], result: receipt.Result{Status: StatusUnknown}}
	}
	return s.relay.runRead(ctx, func(ctx context.Context, node *endpoint) error {
		// Committed transfers get their own call: their repeated outcomes are dropped, and the paths of one message share siblings.
		var undecided, committed []protocol.Hash
		for _, hash := range hashes {
			switch transfer := b.transfers[hash]; {
			case transfer.isDone:
			case transfer.result.Status == StatusCommitted:
				committed = append(committed, hash)
			default:
				undecided = append(undecided, hash)
			}
		}
		err := b.runCall(ctx, node, undecided)
		if err == nil {
			err = b.runCall(ctx, node, committed)
		}
		return convertToNodeFailure(err)
	})
}

// runCall fails unless node gives each transfer in hashes its last event.
func (b *relayedBatch) runCall(ctx context.Context, node *endpoint, hashes []protocol.Hash) error {
	if len(hashes) == 0 {
		return nil
	}
	request := &salvorav1.SubmitStreamRequest{After: b.options.GetAfter(), EndAtCommit: b.options.GetEndAtCommit(), ReportPending: b.options.GetReportPending()}
	for _, hash := range hashes {
		request.Transfers = append(request.Transfers, codec.Encode(b.transfers[hash].signed))
	}
	var positions receipt.SettledPositions
	err := callSubmitBatch(ctx, node, request, func(ctx context.Context, message *salvorav1.SubmitStreamResponse) error {
		return b.relayMessage(ctx, node, message, &positions)
	})
	for _, hash := range hashes {
		if !b.transfers[hash].isDone {
			return cmp.Or(err, fmt.Errorf("the call ended before the last event of the transfer with body hash %s", hash))
		}
	}
	return nil
}

// relayMessage sends message and updates the transfers only if all of it is valid.
func (b *relayedBatch) relayMessage(ctx context.Context, node *endpoint, message *salvorav1.SubmitStreamResponse, positions *receipt.SettledPositions) error {
	heads, rootHeight, err := b.relay.client.verifySettledHeads(ctx, node, message.GetHeads(), positions)
	if err != nil {
		return err
	}
	final, events, err := b.relay.client.decodeReport(ctx, node, message, !b.options.GetEndAtCommit())
	if err != nil {
		return err
	}
	if final != nil {
		rootHeight = max(rootHeight, final.Root.Header.Height)
	}
	verified := &salvorav1.SubmitStreamResponse{HeaderProof: message.GetHeaderProof(), Heads: heads}
	updates, hasDroppedPath := make(map[protocol.Hash]relayedTransfer), false
	var resolved []protocol.Hash
	for index, claim := range message.GetEvents() {
		event := &events[index]
		transfer, isKnown := updates[event.BodyHash]
		if !isKnown {
			transfer, isKnown = b.transfers[event.BodyHash]
		}
		wasCommitted := transfer.result.Status == StatusCommitted
		canFollowCommit := event.Status == StatusSettled || event.Status == StatusUnknown
		if !isKnown || transfer.isDone || wasCommitted && !canFollowCommit {
			hasDroppedPath = hasDroppedPath || event.IsPathVerified
			continue
		}
		if hasDroppedPath && event.IsPathVerified {
			return fmt.Errorf("%w: an outcome path depends on that of an unexpected event", protocol.ErrInvalidProof)
		}
		if err := b.applyEvent(&transfer, claim, event, final, positions); err != nil {
			return err
		}
		updates[event.BodyHash], verified.Events = transfer, append(verified.Events, claim)
		if !wasCommitted && event.Status != StatusPending {
			resolved = append(resolved, event.BodyHash)
		}
	}
	if rootHeight > 0 {
		if err := b.relay.storeRootHeight(rootHeight); err != nil {
			return err
		}
	}
	if maps.Copy(b.transfers, updates); len(updates)+len(heads) > 0 {
		b.send(verified, resolved)
	}
	return nil
}

// applyEvent verifies claim, whose decoding is event, and updates transfer. It replaces the plain fields of a final claim.
func (b *relayedBatch) applyEvent(
	transfer *relayedTransfer, claim *salvorav1.TransferEvent, event *retry.Event, final *protocol.HeaderProof, positions *receipt.SettledPositions,
) (err error) {
	status := claim.GetStatus()
	transfer.isDone = status != salvorav1.Status_STATUS_PENDING && (status != salvorav1.Status_STATUS_COMMITTED || b.options.GetEndAtCommit())
	if event.Proof == nil {
		claim.TransferProof = nil
	} else if transfer.result, err = event.VerifyProof(final, new(receipt.NewSubject(transfer.signed))); err != nil {
		return err
	}
	if isNonFinal(status) {
		claim.Reason = receipt.SanitizeReason(claim.GetReason())
		return nil
	}
	claim.Reason, claim.RetryAfterMs, claim.BusyReason = transfer.result.Reason, 0, 0
	if status != salvorav1.Status_STATUS_INVALID {
		return checkClaimedStatus(status, transfer.result, positions)
	}
	cause := cmp.Or(transfer.signed.Validate(b.relay.client.network), transfer.signed.VerifySignature())
	if cause == nil {
		return fmt.Errorf("the node called the valid transfer %s invalid", transfer.signed.ID)
	}
	claim.Reason = cause.Error()
	return nil
}
