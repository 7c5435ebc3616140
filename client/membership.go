package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// ErrNoDeposit is one node's unproved claim that a join lacks only its bond.
var ErrNoDeposit = rootchain.ErrNoDeposit

// SubmitMembershipRequest asks the next entry node to carry request to the root chain. A nil error
// proves nothing: repeat the call until the state of an epoch shows the request.
func (c *Client) SubmitMembershipRequest(ctx context.Context, request *protocol.MembershipRequest) error {
	err := c.submitMembership(ctx, &salvorav1.SubmitMembershipRequest{Request: codec.Encode(request)})
	if err != nil && !errors.Is(err, ErrNoDeposit) {
		return fmt.Errorf("submit the membership request of %s: %w", request.Info.Identity, err)
	}
	return err
}

func (c *Client) submitMembership(ctx context.Context, message *salvorav1.SubmitMembershipRequest) error {
	var refusal error
	c.reader.Nodes.AdvanceEntry()
	err := c.reader.Nodes.RunRead(ctx, c.reader.Nodes.NewEntryRead(func(ctx context.Context, node *nodepool.Endpoint) error {
		// A node that lags would deny a deposit that exists, or drop the request.
		if _, err := c.reader.FetchHeads(ctx, node, c.session.GetRootHeight(), nil); err != nil {
			return err
		}
		_, err := node.GetService().SubmitMembership(ctx, message)
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			refusal, err = ErrNoDeposit, nil
		}
		return err
	}))
	return cmp.Or(err, refusal)
}

// SubmitOwnerRequest is SubmitMembershipRequest for an exit or a replacement of keys that the owner has approved.
func (c *Client) SubmitOwnerRequest(ctx context.Context, request *protocol.OwnerRequest) error {
	if err := c.submitMembership(ctx, &salvorav1.SubmitMembershipRequest{OwnerRequest: codec.Encode(request)}); err != nil {
		return fmt.Errorf("submit the owner's request for %s: %w", request.Identity, err)
	}
	return nil
}
