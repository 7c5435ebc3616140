package client

import (
	"context"
	"fmt"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// PaymentProof shows offline that a transfer is committed. It can be stored as JSON.
type PaymentProof = receipt.PaymentProof

// AwaitOutcome is SubmitAndWait until StatusCommitted, except that it never sends transfer.
func (c *Client) AwaitOutcome(ctx context.Context, transfer *protocol.Transfer) (Receipt, error) {
	status, err := c.reader.FetchProvenStatus(ctx, transfer)
	if err != nil {
		return Receipt{Transfer: transfer, Status: StatusUnknown}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	header := &status.Final.Header
	result := Receipt{
		Transfer: transfer, Status: status.Status, Reason: status.Reason, Tokens: status.Tokens, Done: true,
		Shard: header.Shard, Height: header.Height, RootHeight: status.Final.Root.Header.Height,
	}
	return result, result.getError(StatusCommitted)
}

// VerifyPayment returns the transfer that proof shows to be committed, and the root header by which it is
// final. It contacts no node. A proof stays valid, so a payee must accept each transfer only once.
func VerifyPayment(proof *PaymentProof, checkpoint Checkpoint) (*protocol.Transfer, *protocol.RootHeader, error) {
	transfer, root, _, err := proof.Verify(crypto.NewBLS(), checkpoint)
	return transfer, root, err
}

// CheckPayment is VerifyPayment from the client's Options.Checkpoint, or else the genesis. It also fails with ErrForked unless
// the live chain contains the proof's root block, which no offline check can show. Later reads reflect the transfer.
func (c *Client) CheckPayment(ctx context.Context, proof *PaymentProof) (*protocol.Transfer, error) {
	transfer, root, tokens, err := proof.Verify(crypto.NewBLS(), c.reader.InitialCheckpoint)
	if err == nil {
		err = c.CheckRootBlock(ctx, root.GetReference())
	}
	if err != nil {
		return nil, err
	}
	c.session.AddTokens(tokens)
	return transfer, nil
}

// ProvePayment returns a proof of a committed transfer for anyone who trusts this client's Options.Checkpoint,
// or else the genesis. Validators can prove a transfer for 24 hours after its execution.
func (c *Client) ProvePayment(ctx context.Context, transfer *protocol.Transfer) (*PaymentProof, error) {
	return c.reader.ProvePayment(ctx, transfer)
}
