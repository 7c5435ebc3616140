package reader

import (
	"context"
	"fmt"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/verifier"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// ProvenStatus is a verified answer of the AwaitStatus method.
type ProvenStatus struct {
	receipt.Result
	Final *protocol.HeaderProof
	// provePayment returns the proof, without transitions, of StatusCommitted.
	provePayment func() *receipt.PaymentProof
}

// ProvePayment implements client.Client.ProvePayment.
func (r *Reader) ProvePayment(ctx context.Context, transfer *protocol.Transfer) (*receipt.PaymentProof, error) {
	status, err := r.FetchProvenStatus(ctx, transfer)
	if err != nil {
		return nil, err
	}
	if status.Status != receipt.StatusCommitted {
		return nil, fmt.Errorf("transfer %s is %s: %s", transfer.ID, status.Status, status.Reason)
	}
	proof := status.provePayment()
	if proof == nil {
		return nil, fmt.Errorf("transfer %s committed before the checkpoint's epoch %d; prove it from an older checkpoint or the genesis", transfer.ID, r.InitialCheckpoint.Epoch)
	}
	proof.Transitions, err = r.collectTransitions(ctx, status.Final.Root.Header.Epoch)
	return proof, err
}

// FetchProvenStatus waits for the outcome of transfer, and never sends it.
func (r *Reader) FetchProvenStatus(ctx context.Context, transfer *protocol.Transfer) (status *ProvenStatus, err error) {
	// A proof of absence says nothing about a transfer of another network, such as one from before a migration.
	if err := transfer.Validate(r.Network); err != nil {
		return nil, err
	}
	unsigned := transfer.WithoutSignature() // With it, the node could submit the transfer.
	// A body that has changed since it was signed is absent although the signed one may have paid.
	if transfer.Signature != unsigned.Signature {
		if err := transfer.VerifySignature(); err != nil {
			return nil, err
		}
	}
	request := &salvorav1.AwaitStatusRequest{
		Form:    &salvorav1.AwaitStatusRequest_EncodedTransfer{EncodedTransfer: codec.Encode(unsigned)},
		WaitFor: salvorav1.Status_STATUS_COMMITTED, TimeoutMs: r.getNodeWaitMs(),
	}
	err = r.Nodes.RunRead(ctx, r.Nodes.NewShardRead(r.Session.GetOwner(transfer.Payer), func(ctx context.Context, node *nodepool.Endpoint) error {
		response, err := node.GetService().AwaitStatus(ctx, request)
		if err != nil {
			return err
		}
		claim := response.GetResult()
		if claim.GetStatus() < salvorav1.Status_STATUS_COMMITTED {
			return fmt.Errorf("%w: the node knows no outcome of transfer %s", receipt.ErrBehind, transfer.ID)
		}
		status = new(ProvenStatus)
		if status.Final, err = r.Verifier.DecodeHeader(ctx, node, claim.GetHeaderProof()); err != nil {
			return err
		}
		proof := new(receipt.TransferProof)
		if err := codec.Decode(claim.GetTransferProof(), proof); err != nil {
			return err
		}
		status.provePayment = func() *receipt.PaymentProof { return receipt.NewPaymentProof(transfer, status.Final, proof) }
		status.Result, err = proof.Verify(status.Final, new(receipt.NewSubject(transfer)))
		return err
	}))
	if err != nil {
		return nil, fmt.Errorf("read the status of transfer %s: %w", transfer.ID, err)
	}
	if status.Status == receipt.StatusPruned {
		archived := r.searchArchive(ctx, receipt.ArchiveQuery{Subject: new(receipt.NewSubject(transfer)), Pruned: status.Final, Watermark: status.Watermark})
		status = &ProvenStatus{archived.Result, archived.Final, archived.ProvePayment}
	}
	r.Session.AddTokens(status.Tokens)
	return status, nil
}

// collectTransitions returns the verified, encoded transitions from the initial checkpoint to epoch.
func (r *Reader) collectTransitions(ctx context.Context, epoch protocol.Epoch) (encodings [][]byte, err error) {
	for byteCount, next := 0, r.InitialCheckpoint.Epoch; next < epoch; next++ {
		var transition *protocol.EpochTransition
		read := r.Nodes.NewEntryRead(func(ctx context.Context, node *nodepool.Endpoint) (err error) {
			transition, err = r.History.FetchTransition(ctx, node, next)
			return err
		})
		read.Timeout = verifier.TransitionTimeout
		if err := r.Nodes.RunRead(ctx, read); err != nil {
			return nil, fmt.Errorf("follow epochs to %d: %w", epoch, err)
		}
		encoding := codec.Encode(transition)
		if encodings, byteCount = append(encodings, encoding), byteCount+len(encoding); byteCount > receipt.MaxProofTransitionBytes {
			return nil, fmt.Errorf("the transitions from epoch %d to %d exceed %d bytes; start from a newer checkpoint",
				r.InitialCheckpoint.Epoch, epoch, receipt.MaxProofTransitionBytes)
		}
	}
	return encodings, nil
}
