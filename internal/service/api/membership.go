package api

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

// maxMembershipRate bounds the membership requests per second whose signatures the root loop verifies.
const maxMembershipRate = 4

// membershipLimiter serves clients in turn at maxMembershipRate. It is safe for concurrent use.
type membershipLimiter struct {
	waitingClients sync.Map            // Bounded by the concurrent calls.
	turn           *semaphore.Weighted // It admits waiters in arrival order.
	limiter        *rate.Limiter
}

func newMembershipLimiter() *membershipLimiter {
	return &membershipLimiter{turn: semaphore.NewWeighted(1), limiter: rate.NewLimiter(maxMembershipRate, maxMembershipRate)}
}

// awaitTurn waits for at most one request of each other client. It fails at once if another request of client waits.
func (l *membershipLimiter) awaitTurn(ctx context.Context, client string) error {
	if _, isWaiting := l.waitingClients.LoadOrStore(client, nil); isWaiting {
		return fmt.Errorf("%w: the node takes %d membership requests a second, and one of this client already waits", query.ErrBusy, maxMembershipRate)
	}
	defer l.waitingClients.Delete(client)
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.turn.Release(1)
	if err := l.limiter.Wait(ctx); err != nil {
		return fmt.Errorf("%w: the node takes %d membership requests a second: %w", query.ErrBusy, maxMembershipRate, err)
	}
	return nil
}

func (s *service) SubmitMembership(ctx context.Context, request *salvorav1.SubmitMembershipRequest) (*salvorav1.SubmitMembershipResponse, error) {
	action := new(rootchain.MembershipAction)
	if err := codec.Decode(request.GetRequest(), action); err != nil {
		return nil, newInvalidArgument(err)
	}
	// These checks are cheap, and only a registered validator or a depositor passes both.
	if err := action.VerifyIdentity(s.network); err != nil {
		return nil, newInvalidArgument(err)
	}
	health, err := s.FetchHealth(ctx)
	if err != nil {
		return nil, err
	}
	switch err := health.Root.CheckMembershipRequest(&action.MembershipRequest); {
	case errors.Is(err, rootchain.ErrRequestRecorded):
		return &salvorav1.SubmitMembershipResponse{}, nil
	case !health.IsCaughtUp:
		return nil, convertError(fmt.Errorf("%w: validator %d is catching up", query.ErrUnavailable, health.Self))
	case errors.Is(err, rootchain.ErrNoDeposit):
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, rootchain.ErrRequestTooEarly):
		return nil, connect.NewError(connect.CodeResourceExhausted, err)
	case err != nil:
		return nil, newInvalidArgument(err)
	}
	if err := s.membershipLimiter.awaitTurn(ctx, getClient(ctx)); err != nil {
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
