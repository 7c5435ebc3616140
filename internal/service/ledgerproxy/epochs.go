package ledgerproxy

import (
	"context"
	"errors"

	"github.com/salvora/salvora/internal/apimessage"
	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// GetEpochTransitions answers from verified transitions. Beyond those, it takes a node's word that there is none yet.
func (r readProxy) GetEpochTransitions(ctx context.Context, request *salvorav1.GetEpochTransitionsRequest) (*salvorav1.GetEpochTransitionsResponse, error) {
	from := protocol.Epoch(request.GetFromEpoch())
	isClosed := from < r.reader.Verifier.GetEpoch()
	if r.reader.History.FindTransition(from) == nil {
		err := r.runRead(ctx, func(ctx context.Context, node *nodepool.Endpoint) error {
			if _, err := r.reader.History.FetchTransition(ctx, node, from); isClosed || !errors.Is(err, receipt.ErrBehind) {
				return err
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return apimessage.NewTransitionsResponse(request, r.reader.History.ListTransitions), nil
}

func (r readProxy) GetEpochState(ctx context.Context, request *salvorav1.GetEpochStateRequest) (response *salvorav1.GetEpochStateResponse, err error) {
	err = r.runRead(ctx, r.confirmRefusal(func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		if response, err = node.GetService().GetEpochState(ctx, request); err != nil {
			return err
		}
		_, err = r.reader.History.VerifyEpochState(ctx, node, protocol.Epoch(request.GetEpoch()), response)
		return err
	}), refusalCodes...)
	return response, err
}
