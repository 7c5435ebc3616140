package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// SubmitInOneCall is SubmitAndWait until StatusSettled in the way of a simple wallet: one call of the API's
// Submit method, whose answer holds the whole proof. It also returns the URL of the node that answered. It
// asks another node only after a failure or a timeout of several seconds, so prefer SubmitAndWait.
func (c *Client) SubmitInOneCall(ctx context.Context, transfer *protocol.Transfer) (latest Receipt, nodeURL string, err error) {
	latest = Receipt{Transfer: transfer, Status: StatusUnknown, Done: true}
	if err := transfer.Validate(c.network); err != nil {
		return latest, "", err
	}
	request := &salvorav1.SubmitRequest{
		Form:    &salvorav1.SubmitRequest_EncodedTransfer{EncodedTransfer: codec.Encode(transfer)},
		WaitFor: salvorav1.Status_STATUS_SETTLED, TimeoutMs: uint32(maxNodeWait.Milliseconds()),
	}
	r := c.directory.newShardRead(c.GetShard(transfer.Payer), func(ctx context.Context, node *endpoint) error {
		response, err := node.getService().Submit(ctx, request)
		if err != nil {
			return err
		}
		nodeURL = node.url
		return c.verifySettlement(ctx, node, response.GetResult(), &latest)
	})
	r.timeout += maxNodeWait
	latest.Err = c.directory.runRead(ctx, r)
	return latest, nodeURL, latest.getError(StatusSettled)
}

// verifySettlement stores what claim proves in latest. It fails unless that ends the transfer.
func (c *Client) verifySettlement(ctx context.Context, node *endpoint, claim *salvorav1.TransferStatus, latest *Receipt) error {
	if claim.GetStatus() < salvorav1.Status_STATUS_COMMITTED {
		return fmt.Errorf("%w: the transfer is %s: %s", receipt.ErrBehind, Status(claim.GetStatus()), claim.GetReason())
	}
	result, final, err := c.verifyOutcome(ctx, node, claim, latest.Transfer)
	if err != nil {
		return err
	}
	if latest.Status != StatusCommitted { // A later proof may show only that the outcome is pruned.
		c.session.AddTokens(result.Tokens)
		latest.setResult(result, final)
	}
	var positions receipt.SettledPositions
	if _, err := c.verifySettledHeads(ctx, node, claim.GetHeads(), &positions); err != nil {
		return err
	}
	if latest.Status == StatusCommitted {
		if destination, isUnsettled := receipt.FindUnsettled(latest.Tokens, positions.Get); isUnsettled {
			return fmt.Errorf("%w: shard %d has not settled the credit", receipt.ErrBehind, destination)
		}
		latest.Status = StatusSettled
	}
	return nil
}

// verifyOutcome returns what the header proof and the transfer proof of claim show for transfer.
func (c *Client) verifyOutcome(
	ctx context.Context, node *endpoint, claim *salvorav1.TransferStatus, transfer *protocol.Transfer,
) (receipt.Result, *protocol.HeaderProof, error) {
	var proof receipt.TransferProof
	final, err := c.verifier.decodeHeader(ctx, node, claim.GetHeaderProof())
	if err := cmp.Or(err, codec.Decode(claim.GetTransferProof(), &proof)); err != nil {
		return receipt.Result{}, nil, err
	}
	result, err := proof.Verify(final, new(receipt.NewSubject(transfer)))
	return result, final, err
}

// verifySettledHeads adds claims to positions. It returns them with the plain fields of their proofs.
func (c *Client) verifySettledHeads(
	ctx context.Context, node *endpoint, claims []*salvorav1.ShardHead, positions *receipt.SettledPositions,
) (heads []*salvorav1.ShardHead, _ error) {
	for _, claim := range claims {
		head, err := c.verifier.decodeHeader(ctx, node, claim.GetProof())
		if err != nil {
			return nil, err
		}
		positions.AddProof(head)
		heads = append(heads, &salvorav1.ShardHead{Shard: uint32(head.Header.Shard), Height: uint64(head.Header.Height), Proof: claim.GetProof()})
	}
	return heads, nil
}
