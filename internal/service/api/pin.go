package api

import (
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/apimessage"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// certificateCost is what each certificate of a PinState call adds to its client's cost in the refusalLimiter.
const certificateCost = 100 * time.Millisecond

func (s *service) PinState(ctx context.Context, request *salvorav1.PinStateRequest) (*salvorav1.PinStateResponse, error) {
	proof, transitions := new(protocol.HeaderProof), request.GetTransitions()
	if err := codec.Decode(request.GetHeaderProof(), proof); err != nil {
		return nil, newInvalidArgument(wrapFieldError("header_proof", err))
	}
	if len(transitions) > apimessage.MaxTransitions {
		return nil, newInvalidArgument(fmt.Errorf("%d transitions exceed the limit of %d", len(transitions), apimessage.MaxTransitions))
	}
	if err := s.refusals.checkClient(getClient(ctx)); err != nil {
		return nil, convertError(err)
	}
	held, err := callLoop(ctx, s.QueryLoop, func(done func(*query.HeldState, error)) { s.Query.FindState(&proof.Header, done) })
	if err != nil {
		return nil, err
	}
	s.refusals.addCost(getClient(ctx), time.Duration(1+len(transitions))*certificateCost)
	if err := receipt.VerifyFinality(crypto.NewBLS(), held.Checkpoint, transitions, proof); err != nil {
		return nil, newInvalidArgument(err)
	}
	return callLoop(ctx, s.QueryLoop, func(done func(*salvorav1.PinStateResponse, error)) {
		done(new(salvorav1.PinStateResponse), s.Query.PinState(getCaller(ctx), held))
	})
}
