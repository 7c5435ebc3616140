package api

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

// maxMembershipRate bounds the membership requests per second whose signatures the root loop verifies.
const maxMembershipRate = 4

func newMembershipLimiter() *turnLimiter {
	return newTurnLimiter("membership requests", maxMembershipRate, 1)
}

// decodeMembershipAction verifies one Ed25519 signature, and returns the action with its check of a state. Both are
// cheap, and only a registered validator, its owner or a depositor passes both.
func (s *service) decodeMembershipAction(request *salvorav1.SubmitMembershipRequest) (rootchain.Action, func(*rootchain.State) error, error) {
	if data := request.GetOwnerRequest(); len(data) > 0 {
		action := new(rootchain.OwnerAction)
		if err := codec.Decode(data, action); err != nil {
			return nil, nil, err
		}
		return action, func(root *rootchain.State) error { return root.CheckOwnerRequest(&action.OwnerRequest) }, action.OwnerApproval.Verify(s.network)
	}
	action := new(rootchain.MembershipAction)
	if err := codec.Decode(request.GetRequest(), action); err != nil {
		return nil, nil, err
	}
	return action, func(root *rootchain.State) error { return root.CheckMembershipRequest(&action.MembershipRequest) }, action.VerifyIdentity(s.network)
}

func (s *service) SubmitMembership(ctx context.Context, request *salvorav1.SubmitMembershipRequest) (*salvorav1.SubmitMembershipResponse, error) {
	action, checkState, err := s.decodeMembershipAction(request)
	if err != nil {
		return nil, newInvalidArgument(err)
	}
	health, err := s.FetchHealth(ctx)
	if err != nil {
		return nil, err
	}
	switch err := checkState(health.Root); {
	case errors.Is(err, rootchain.ErrRequestRecorded):
		return &salvorav1.SubmitMembershipResponse{}, nil
	case !health.IsCaughtUp && !health.IsLight:
		return nil, convertError(fmt.Errorf("%w: validator %d is catching up", query.ErrUnavailable, health.Self))
	case errors.Is(err, rootchain.ErrNoDeposit):
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, rootchain.ErrRequestTooEarly):
		return nil, connect.NewError(connect.CodeResourceExhausted, err)
	case err != nil:
		return nil, newInvalidArgument(err)
	}
	if err := s.membershipLimiter.awaitTurn(ctx, getClient(ctx), 1); err != nil {
		return nil, convertError(err)
	}
	return callLoop(ctx, s.RootLoop, func(done func(*salvorav1.SubmitMembershipResponse, error)) {
		if err := s.SubmitAction(action); err != nil {
			done(nil, newInvalidArgument(err))
			return
		}
		done(&salvorav1.SubmitMembershipResponse{}, nil)
	})
}
