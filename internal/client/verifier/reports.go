package verifier

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/retry"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// DecodeReport verifies the header proof of message, if any, and its outcome paths. With allowsSettled, a settled
// event decodes as a claim, which the caller must check against the heads.
func (v *Verifier) DecodeReport(
	ctx context.Context, node *nodepool.Endpoint, message *salvorav1.SubmitStreamResponse, allowsSettled bool,
) (final *protocol.HeaderProof, events []retry.Event, err error) {
	var paths *merkle.SequenceVerifier
	if data := message.GetHeaderProof(); len(data) > 0 {
		if final, err = v.DecodeHeader(ctx, node, data); err != nil {
			return nil, nil, err
		}
		paths = &merkle.SequenceVerifier{Root: final.Header.OutcomeRoot}
	}
	events = make([]retry.Event, len(message.GetEvents()))
	for index, claim := range message.GetEvents() {
		if hash := claim.GetBodyHash(); allowsSettled && claim.GetStatus() == salvorav1.Status_STATUS_SETTLED && len(hash) == len(protocol.Hash{}) {
			events[index].Status, events[index].BodyHash = receipt.StatusSettled, protocol.Hash(hash)
		} else if events[index], err = decodeEvent(claim, paths); err != nil {
			return nil, nil, err
		}
	}
	return final, events, nil
}

// decodeEvent verifies an outcome path with paths, which is nil if the message has no header proof.
func decodeEvent(claim *salvorav1.TransferEvent, paths *merkle.SequenceVerifier) (event retry.Event, err error) {
	bodyHash := claim.GetBodyHash()
	switch {
	case claim.GetStatus() < salvorav1.Status_STATUS_COMMITTED:
		event.Status, event.Reason, event.BusyReason = receipt.Status(claim.GetStatus()), claim.GetReason(), claim.GetBusyReason()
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

// VerifyOutcome returns what the header proof and the transfer proof of claim show for transfer.
func (v *Verifier) VerifyOutcome(
	ctx context.Context, node *nodepool.Endpoint, claim *salvorav1.TransferStatus, transfer *protocol.Transfer,
) (receipt.Result, *protocol.HeaderProof, error) {
	var proof receipt.TransferProof
	final, err := v.DecodeHeader(ctx, node, claim.GetHeaderProof())
	if err := cmp.Or(err, codec.Decode(claim.GetTransferProof(), &proof)); err != nil {
		return receipt.Result{}, nil, err
	}
	result, err := proof.Verify(final, new(receipt.NewSubject(transfer)))
	return result, final, err
}

// VerifySettledHeads adds claims to positions. It returns them with the plain fields of their proofs.
func (v *Verifier) VerifySettledHeads(
	ctx context.Context, node *nodepool.Endpoint, claims []*salvorav1.ShardHead, positions *receipt.SettledPositions,
) (heads []*salvorav1.ShardHead, _ error) {
	for _, claim := range claims {
		head, err := v.DecodeHeader(ctx, node, claim.GetProof())
		if err != nil {
			return nil, err
		}
		positions.AddProof(head)
		heads = append(heads, &salvorav1.ShardHead{Shard: uint32(head.Header.Shard), Height: uint64(head.Header.Height), Proof: claim.GetProof()})
	}
	return heads, nil
}
