package ledgerproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/client/verifier"
	"github.com/salvora/salvora/internal/core/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// StatusProxy gets the statuses of transfers for a proxy of LedgerService, which must have validated the requests.
// It verifies each final status, and asks another node after a false one.
type StatusProxy struct {
	reads    readProxy
	selector *nodepool.ResendSelector
}

// NewStatusProxy returns a StatusProxy that passes on a proof only after storeSession has accepted the client's GetRootBlock.
func NewStatusProxy(reads *reader.Reader, storeSession func(protocol.RootReference) error) StatusProxy {
	return StatusProxy{readProxy{reader: reads, storeSession: storeSession}, nodepool.NewResendSelector(reads.Nodes)}
}

// GetShard is client.Client.GetShard.
func (s StatusProxy) GetShard(address protocol.Address) protocol.ShardID {
	return s.reads.reader.Session.GetOwner(address)
}

// CheckTokens returns ErrForked if the live chain lacks a root block of tokens.
func (s StatusProxy) CheckTokens(ctx context.Context, tokens []protocol.Token) error {
	_, err := s.reads.reader.Verifier.CheckTokens(ctx, tokens)
	return err
}

// FetchStatus returns the verified answer of call, a Submit or AwaitStatus of transfer that a node may hold for timeout.
func (s StatusProxy) FetchStatus(
	ctx context.Context, transfer *protocol.Transfer, timeout time.Duration, checksSignature bool,
	call func(context.Context, salvorav1connect.LedgerServiceClient) (*salvorav1.TransferStatus, error),
) (status *salvorav1.TransferStatus, err error) {
	r := s.reads
	if err := transfer.Validate(r.reader.Network); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	var signatureErr error
	err = r.runCallFrom(ctx, s.selector.SelectNode(checksSignature, transfer.BodyHash()), func(ctx context.Context, node *nodepool.Endpoint) error {
		callCtx, cancel := context.WithTimeout(ctx, timeout+max(nodepool.ConnectionTimeout, r.reader.Nodes.AnswerTimeout))
		defer cancel()
		claim, err := call(callCtx, node.GetService())
		if checksSignature && connect.CodeOf(err) == connect.CodeInvalidArgument {
			if signatureErr = transfer.VerifySignature(); signatureErr != nil {
				return nil //nolint:nilerr // The refusal is verified, so no other node is asked.
			}
		}
		if err == nil {
			status, err = r.verifyStatus(ctx, node, transfer, claim)
		}
		if err != nil || isDeclined(status.GetStatus()) {
			s.selector.AvoidNode(node)
		}
		return convertToNodeFailure(err)
	})
	if signatureErr != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, signatureErr)
	}
	return status, err
}

// convertToNodeFailure removes the code from a node's error for a valid request, so that RunRead asks another node.
// A refusal for load keeps its code.
func convertToNodeFailure(err error) error {
	if connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeResourceExhausted {
		return errors.New(err.Error())
	}
	return err
}

// isNonFinal reports whether status says nothing about a transfer's outcome.
func isNonFinal(status salvorav1.Status) bool {
	return status >= salvorav1.Status_STATUS_UNKNOWN && status <= salvorav1.Status_STATUS_REFUSED
}

// isDeclined reports whether status says that the node has neither an outcome nor the transfer.
func isDeclined(status salvorav1.Status) bool {
	return isNonFinal(status) && status != salvorav1.Status_STATUS_PENDING
}

// verifyStatus returns claim with only the plain fields that its proofs show.
func (r readProxy) verifyStatus(ctx context.Context, node *nodepool.Endpoint, transfer *protocol.Transfer, claim *salvorav1.TransferStatus) (*salvorav1.TransferStatus, error) {
	status := &salvorav1.TransferStatus{Status: claim.GetStatus()}
	if isNonFinal(claim.GetStatus()) {
		status.Reason, status.BusyReason, status.RetryAfterMs = receipt.SanitizeReason(claim.GetReason()), claim.GetBusyReason(), claim.GetRetryAfterMs()
		return status, nil
	}
	result, _, err := r.reader.Verifier.VerifyOutcome(ctx, node, claim, transfer)
	if err != nil {
		return nil, err
	}
	var positions receipt.SettledPositions
	heads, err := r.reader.Verifier.VerifySettledHeads(ctx, node, claim.GetHeads(), &positions)
	if err := cmp.Or(err, checkClaimedStatus(claim.GetStatus(), result, &positions)); err != nil {
		return nil, err
	}
	status.Reason, status.HeaderProof, status.TransferProof, status.Heads = result.Reason, claim.GetHeaderProof(), claim.GetTransferProof(), heads
	status.Tokens = verifier.FormatTokens(result.Tokens)
	return status, r.storeSession(r.reader.Verifier.GetRootBlock())
}

// checkClaimedStatus fails unless the verified result and positions prove claimed.
func checkClaimedStatus(claimed salvorav1.Status, result receipt.Result, positions *receipt.SettledPositions) error {
	if claimed == salvorav1.Status_STATUS_SETTLED && result.Status == receipt.StatusCommitted {
		if destination, isUnsettled := receipt.FindUnsettled(result.Tokens, positions.Get); isUnsettled {
			return fmt.Errorf("%w: no head of shard %d settles the credit", protocol.ErrInvalidProof, destination)
		}
	} else if !result.Status.IsProven() || claimed != salvorav1.Status(result.Status) {
		return fmt.Errorf("%w: the node claims %s, but the proven status is %s", protocol.ErrInvalidProof, claimed, result.Status)
	}
	return nil
}
