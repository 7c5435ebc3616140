package ledgerproxy

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/retry"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// proxiedTransfer is what the caller of a batch has been told about one transfer.
type proxiedTransfer struct {
	signed *protocol.Transfer
	result receipt.Result
	isDone bool
}

// proxiedBatch is the state of one call of ForwardBatch or ForwardStream.
type proxiedBatch struct {
	reads    readProxy
	selector *nodepool.ResendSelector
	options  *salvorav1.SubmitStreamRequest
	reserve  func(*protocol.Transfer) (release func(), refusal *salvorav1.TransferEvent)

	transfers map[protocol.Hash]proxiedTransfer // Those that await their last event, by body hash.
	releases  map[protocol.Hash]func()          // Of transfers.
	peakCount int                               // Of transfers, since the maps were allocated.
}

func newProxiedBatch(s StatusProxy, reserve func(*protocol.Transfer) (func(), *salvorav1.TransferEvent)) proxiedBatch {
	return proxiedBatch{
		reads: s.reads, selector: s.selector, reserve: reserve,
		transfers: make(map[protocol.Hash]proxiedTransfer), releases: make(map[protocol.Hash]func()),
	}
}

// addTransfer takes a hash that the batch does not have.
func (b *proxiedBatch) addTransfer(hash protocol.Hash, signed *protocol.Transfer) (refusal *salvorav1.TransferEvent) {
	if err := signed.Validate(b.reads.reader.Network); err != nil { // A proof of absence says nothing about such a transfer.
		return &salvorav1.TransferEvent{BodyHash: slices.Clone(hash[:]), Status: salvorav1.Status_STATUS_INVALID, Reason: err.Error()}
	}
	release, refusal := b.reserve(signed)
	if refusal == nil {
		b.transfers[hash], b.releases[hash] = proxiedTransfer{signed: signed, result: receipt.Result{Status: receipt.StatusUnknown}}, release
	}
	return refusal
}

func (b *proxiedBatch) removeTransfer(hash protocol.Hash) {
	b.peakCount = max(b.peakCount, len(b.releases))
	b.releases[hash]()
	delete(b.releases, hash)
	delete(b.transfers, hash)
	if len(b.releases) < b.peakCount/2 { // A map never shrinks, and the quota covers only its current entries.
		b.releases, b.transfers, b.peakCount = maps.Collect(maps.All(b.releases)), maps.Collect(maps.All(b.transfers)), 0
	}
}

func (b *proxiedBatch) releaseTransfers() {
	for _, release := range b.releases {
		release()
	}
	clear(b.releases)
	clear(b.transfers)
}

// ForwardBatch submits transfers with the other fields of options. They must fit in one SubmitBatch call. reserve is as in ForwardStream.
// send gets each verified message. After a node's failure, the transfers that have not had their last event go to another node.
func (s StatusProxy) ForwardBatch(
	ctx context.Context, transfers []*protocol.Transfer, options *salvorav1.SubmitStreamRequest,
	reserve func(*protocol.Transfer) (release func(), refusal *salvorav1.TransferEvent), send func(*salvorav1.SubmitStreamResponse),
) error {
	b := newProxiedBatch(s, reserve)
	b.options = options
	defer b.releaseTransfers()
	var hashes []protocol.Hash
	var refusals []*salvorav1.TransferEvent
	for index, hash := range protocol.ComputeBodyHashes(transfers) {
		if b.releases[hash] != nil {
			continue
		}
		if refusal := b.addTransfer(hash, transfers[index]); refusal != nil {
			refusals = append(refusals, refusal)
		} else {
			hashes = append(hashes, hash)
		}
	}
	if len(refusals) > 0 {
		send(&salvorav1.SubmitStreamResponse{Events: refusals})
	}
	return s.reads.runCallFrom(ctx, s.selector.SelectNode(true, hashes...), func(ctx context.Context, node *nodepool.Endpoint) error {
		// Committed transfers get their own call: their repeated outcomes are dropped, and the paths of one message share siblings.
		var undecided, committed []protocol.Hash
		for _, hash := range hashes {
			switch transfer, isOpen := b.transfers[hash]; {
			case !isOpen:
			case transfer.result.Status == receipt.StatusCommitted:
				committed = append(committed, hash)
			default:
				undecided = append(undecided, hash)
			}
		}
		err := b.runCall(ctx, node, undecided, send)
		if err == nil {
			err = b.runCall(ctx, node, committed, send)
		}
		return convertToNodeFailure(err)
	})
}

// runCall fails unless node gives each transfer in hashes its last event.
func (b *proxiedBatch) runCall(ctx context.Context, node *nodepool.Endpoint, hashes []protocol.Hash, send func(*salvorav1.SubmitStreamResponse)) error {
	if len(hashes) == 0 {
		return nil
	}
	request := &salvorav1.SubmitStreamRequest{After: b.options.GetAfter(), EndAtCommit: b.options.GetEndAtCommit(), ReportPending: b.options.GetReportPending()}
	for _, hash := range hashes {
		request.Transfers = append(request.Transfers, codec.Encode(b.transfers[hash].signed))
	}
	var positions receipt.SettledPositions
	err := nodepool.CallSubmitBatch(ctx, node, request, func(ctx context.Context, message *salvorav1.SubmitStreamResponse) error {
		request.Transfers = nil // The request has been sent, and the call can last long.
		verified, err := b.verifyMessage(ctx, node, message, &positions)
		if verified != nil {
			send(verified)
		}
		return err
	})
	for _, hash := range hashes {
		if b.releases[hash] != nil {
			b.selector.AvoidNode(node)
			return cmp.Or(err, fmt.Errorf("the call ended before the last event of the transfer with body hash %s", hash))
		}
	}
	return nil
}

// verifyMessage updates the transfers only if all of message is valid. It returns the message for the caller, if any.
func (b *proxiedBatch) verifyMessage(
	ctx context.Context, node *nodepool.Endpoint, message *salvorav1.SubmitStreamResponse, positions *receipt.SettledPositions,
) (*salvorav1.SubmitStreamResponse, error) {
	heads, err := b.reads.reader.Verifier.VerifySettledHeads(ctx, node, message.GetHeads(), positions)
	if err != nil {
		return nil, err
	}
	final, events, err := b.reads.reader.Verifier.DecodeReport(ctx, node, message, !b.options.GetEndAtCommit())
	if err != nil {
		return nil, err
	}
	verified := &salvorav1.SubmitStreamResponse{HeaderProof: message.GetHeaderProof(), Heads: heads}
	updates, hasDroppedPath := make(map[protocol.Hash]proxiedTransfer), false
	for index, claim := range message.GetEvents() {
		event := &events[index]
		transfer, isKnown := updates[event.BodyHash]
		if !isKnown {
			transfer, isKnown = b.transfers[event.BodyHash]
		}
		wasCommitted := transfer.result.Status == receipt.StatusCommitted
		if wasCommitted && event.Status >= receipt.StatusBusy && event.Status <= receipt.StatusInvalid { // This node will not report the settlement.
			event.Status, claim = receipt.StatusUnknown, &salvorav1.TransferEvent{BodyHash: event.BodyHash[:], Status: salvorav1.Status_STATUS_UNKNOWN, Reason: claim.GetReason()}
		}
		canFollowCommit := event.Status == receipt.StatusSettled || event.Status == receipt.StatusUnknown
		if !isKnown || transfer.isDone || wasCommitted && !canFollowCommit {
			hasDroppedPath = hasDroppedPath || event.IsPathVerified
			continue
		}
		if hasDroppedPath && event.IsPathVerified {
			return nil, fmt.Errorf("%w: an outcome path depends on that of an unexpected event", protocol.ErrInvalidProof)
		}
		if err := b.applyEvent(&transfer, claim, event, final, positions); err != nil {
			return nil, err
		}
		updates[event.BodyHash], verified.Events = transfer, append(verified.Events, claim)
		if isDeclined(claim.GetStatus()) {
			b.selector.AvoidNode(node)
		}
	}
	if final != nil || len(heads) > 0 {
		if err := b.reads.storeSession(b.reads.reader.Verifier.GetRootBlock()); err != nil {
			return nil, err
		}
	}
	for hash, transfer := range updates {
		if b.transfers[hash] = transfer; transfer.isDone {
			b.removeTransfer(hash)
		}
	}
	if len(updates)+len(heads) == 0 {
		return nil, nil
	}
	return verified, nil
}

// applyEvent verifies claim, whose decoding is event, and updates transfer. It replaces the plain fields of a final claim.
func (b *proxiedBatch) applyEvent(
	transfer *proxiedTransfer, claim *salvorav1.TransferEvent, event *retry.Event, final *protocol.HeaderProof, positions *receipt.SettledPositions,
) (err error) {
	status := claim.GetStatus()
	if status == salvorav1.Status_STATUS_SETTLED && transfer.result.Status != receipt.StatusCommitted {
		return fmt.Errorf("the node called transfer %s settled before its committed event", transfer.signed.ID)
	}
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
	cause := transfer.signed.VerifySignature()
	if cause == nil {
		return fmt.Errorf("the node called the valid transfer %s invalid", transfer.signed.ID)
	}
	claim.Reason = cause.Error()
	return nil
}
