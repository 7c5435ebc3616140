package client

import (
	"context"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// SubmitOwnerRequest is SubmitMembershipRequest for an exit or a replacement of keys that the owner has approved.
func (c *Client) SubmitOwnerRequest(ctx context.Context, request *protocol.OwnerRequest) error {
	if err := c.submitMembership(ctx, &salvorav1.SubmitMembershipRequest{OwnerRequest: codec.Encode(request)}); err != nil {
		return fmt.Errorf("submit the owner's request for %s: %w", request.Identity, err)
	}
	return nil
}
