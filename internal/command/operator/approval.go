package operator

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// FormatApproval returns one line of text, which holds no secret.
func FormatApproval(approval *protocol.OwnerApproval) string {
	return base64.StdEncoding.EncodeToString(codec.Encode(approval))
}

// ParseApproval is the inverse of FormatApproval.
func ParseApproval(text string) (*protocol.OwnerApproval, error) {
	approval := new(protocol.OwnerApproval)
	data, err := base64.StdEncoding.DecodeString(strings.TrimSpace(text))
	if err != nil || codec.Decode(data, approval) != nil {
		return nil, fmt.Errorf(`the approval is %.24q, expected the output of "salvora validator approve"`, text)
	}
	return approval, nil
}

// submitOwnerRequest fails at once if the verified state refuses request.
func (o *Operator) submitOwnerRequest(ctx context.Context, state *rootchain.State, request *protocol.OwnerRequest) error {
	if err := request.Verify(state.Network); err != nil {
		return err
	}
	err := state.CheckOwnerRequest(request)
	if errors.Is(err, rootchain.ErrRequestRecorded) {
		fmt.Fprintf(o.progress, "The request is recorded in epoch %d, and waits for its turn\n", state.Epoch)
		return nil
	}
	if err == nil {
		err = o.submitInEpoch(ctx, state.Epoch, func(ctx context.Context) error { return o.client.SubmitOwnerRequest(ctx, request) })
	}
	if err == nil {
		fmt.Fprintf(o.progress, "Sent the request; waiting for epoch %d, whose state can prove it\n", state.Epoch+1)
	}
	return err
}

// ExitWithApproval is Exit for a validator that has an owner. It needs none of the validator's own keys, so the
// directory of any validator can carry it.
func (o *Operator) ExitWithApproval(ctx context.Context, approval *protocol.OwnerApproval) (*Status, error) {
	if !approval.IsExit() {
		return nil, fmt.Errorf("the approval is for new identity %s, expected one for an exit", approval.NewIdentity)
	}
	return o.awaitStatusOf(ctx, func(state *rootchain.State) protocol.Address { return followIdentity(state, approval.Identity) }, func(state *rootchain.State) (bool, error) {
		if entry := findSeat(state, approval.Identity); entry != nil && entry.Membership.IsExitRequested {
			return true, nil
		}
		return false, o.submitOwnerRequest(ctx, state, &protocol.OwnerRequest{OwnerApproval: *approval})
	})
}
