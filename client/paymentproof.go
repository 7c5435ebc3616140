package client

import (
	"context"
	"fmt"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// PaymentProof shows offline that a transfer is committed. It can be stored as JSON.
type PaymentProof = receipt.PaymentProof

// provenStatus is a verified answer of the AwaitStatus method.
type provenStatus struct {
	receipt.Result
	final *protocol.HeaderProof
	// provePayment returns the proof, without transitions, of StatusCommitted.
	provePayment func() *PaymentProof
}

// AwaitOutcome is SubmitAndWait until StatusCommitted, except that it never sends transfer.
func (c *Client) AwaitOutcome(ctx context.Context, transfer *protocol.Transfer) (Receipt, error) {
	status, err := c.fetchProvenStatus(ctx, transfer)
	if err != nil {
		return Receipt{Transfer: transfer, Status: StatusUnknown}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	header := &status.final.Header
	result := Receipt{
		Transfer: transfer, Status: status.Status, Reason: status.Reason, Tokens: status.Tokens, Done: true,
		Shard: header.Shard, Height: header.Height, RootHeight: status.final.Root.Header.Height,
	}
	return result, result.getError(StatusCommitted)
}

// ProvePayment returns a proof of a committed transfer for anyone who trusts this client's Options.Checkpoint,
// or else the genesis. Validators can prove a transfer for 24 hours after its execution.
func (c *Client) ProvePayment(ctx context.Context, transfer *protocol.Transfer) (*PaymentProof, error) {
	status, err := c.fetchProvenStatus(ctx, transfer)
	if err != nil {
		return nil, err
	}
	if status.Status != StatusCommitted {
		return nil, fmt.Errorf("transfer %s is %s: %s", transfer.ID, status.Status, status.Reason)
	}
	proof := status.provePayment()
	if proof == nil {
		return nil, fmt.Errorf("transfer %s committed before the checkpoint's epoch %d; prove it from an older checkpoint or the genesis", transfer.ID, c.initialCheckpoint.Epoch)
	}
	proof.Transitions, err = c.collectTransitions(ctx, status.final.Root.Header.Epoch)
	return proof, err
}

// VerifyPayment returns the transfer that proof shows to be committed, and the root header by which it is
// final. It contacts no node. A proof stays valid, so a payee must accept each transfer only once.
func VerifyPayment(proof *PaymentProof, checkpoint Checkpoint) (*protocol.Transfer, *protocol.RootHeader, error) {
	return proof.Verify(crypto.NewBLS(), checkpoint)
}

// CheckPayment is VerifyPayment from the client's Options.Checkpoint, or else the genesis. It also fails with ErrForked unless
// the live chain contains the proof's root block, which no offline check can show.
func (c *Client) CheckPayment(ctx context.Context, proof *PaymentProof) (*protocol.Transfer, error) {
	transfer, root, err := VerifyPayment(proof, c.initialCheckpoint)
	if err == nil {
		err = c.CheckRootBlock(ctx, root.GetReference())
	}
	if err != nil {
		return nil, err
	}
	return transfer, nil
}

func (c *Client) fetchProvenStatus(ctx context.Context, transfer *protocol.Transfer) (status *provenStatus, err error) {
	// A proof of absence says nothing about a transfer of another network, such as one from before a migration.
	if err := transfer.Validate(c.network); err != nil {
		return nil, err
	}
	unsigned := *transfer
	clear(unsigned.Signature[:]) // With it, the node could submit the transfer.
	// A body that has changed since it was signed is absent although the signed one may have paid.
	if transfer.Signature != unsigned.Signature {
		if err := transfer.VerifySignature(); err != nil {
			return nil, err
		}
	}
	request := &salvorav1.AwaitStatusRequest{
		Form:    &salvorav1.AwaitStatusRequest_EncodedTransfer{EncodedTransfer: codec.Encode(&unsigned)},
		WaitFor: salvorav1.Status_STATUS_COMMITTED, TimeoutMs: c.getNodeWaitMs(),
	}
	err = c.directory.runRead(ctx, c.directory.newShardRead(c.GetShard(transfer.Payer), func(ctx context.Context, node *endpoint) error {
		response, err := node.getService().AwaitStatus(ctx, request)
		if err != nil {
			return err
		}
		claim := response.GetResult()
		if claim.GetStatus() < salvorav1.Status_STATUS_COMMITTED {
			return fmt.Errorf("%w: the node knows no outcome of transfer %s", receipt.ErrBehind, transfer.ID)
		}
		status = new(provenStatus)
		if status.final, err = c.verifier.decodeHeader(ctx, node, claim.GetHeaderProof()); err != nil {
			return err
		}
		proof := new(receipt.TransferProof)
		if err := codec.Decode(claim.GetTransferProof(), proof); err != nil {
			return err
		}
		status.provePayment = func() *PaymentProof { return receipt.NewPaymentProof(transfer, status.final, proof) }
		status.Result, err = proof.Verify(status.final, new(receipt.NewSubject(transfer)))
		return err
	}))
	if err != nil {
		return nil, fmt.Errorf("read the status of transfer %s: %w", transfer.ID, err)
	}
	if status.Status == StatusPruned {
		archived := c.searchArchive(ctx, new(receipt.NewSubject(transfer)), status.final, status.Watermark)
		status = &provenStatus{archived.Result, archived.Final, archived.ProvePayment}
	}
	c.session.AddTokens(status.Tokens)
	return status, nil
}

// collectTransitions returns the verified, encoded transitions from the initial checkpoint to epoch.
func (c *Client) collectTransitions(ctx context.Context, epoch protocol.Epoch) (encodings [][]byte, err error) {
	for byteCount, next := 0, c.initialCheckpoint.Epoch; next < epoch; next++ {
		var transition *protocol.EpochTransition
		r := c.directory.newEntryRead(func(ctx context.Context, node *endpoint) (err error) {
			transition, err = c.history.fetchTransition(ctx, node, next)
			return err
		})
		r.timeout = transitionTimeout
		if err := c.directory.runRead(ctx, r); err != nil {
			return nil, fmt.Errorf("follow epochs to %d: %w", epoch, err)
		}
		encoding := codec.Encode(transition)
		if encodings, byteCount = append(encodings, encoding), byteCount+len(encoding); byteCount > receipt.MaxProofTransitionBytes {
			return nil, fmt.Errorf("the transitions from epoch %d to %d exceed %d bytes; start from a newer checkpoint",
				c.initialCheckpoint.Epoch, epoch, receipt.MaxProofTransitionBytes)
		}
	}
	return encodings, nil
}
