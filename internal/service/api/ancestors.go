package api

import (
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func parseAncestorsRequest(request *salvorav1.GetRootAncestorsRequest) (heights []protocol.RootHeight, err error) {
	if count := len(request.GetHeights()); count == 0 || count > protocol.MaxAncestorProofs {
		return nil, fmt.Errorf("heights has %d elements, expected 1 to %d", count, protocol.MaxAncestorProofs)
	}
	if size := len(request.GetAncestorsRoot()); size != len(protocol.Hash{}) {
		return nil, fmt.Errorf("ancestors_root has %d bytes, expected %d", size, len(protocol.Hash{}))
	}
	for _, height := range request.GetHeights() {
		if height >= request.GetRootHeight() {
			return nil, fmt.Errorf("heights has %d, expected a height below root_height %d", height, request.GetRootHeight())
		}
		heights = append(heights, protocol.RootHeight(height))
	}
	return heights, nil
}

func (s *service) GetRootAncestors(ctx context.Context, request *salvorav1.GetRootAncestorsRequest) (*salvorav1.GetRootAncestorsResponse, error) {
	heights, err := parseAncestorsRequest(request)
	if err != nil {
		return nil, newInvalidArgument(err)
	}
	rootHeight := protocol.RootHeight(request.GetRootHeight())
	if _, err := s.waitForRoot(ctx, headsTimeout, rootHeight, 0); err != nil {
		return nil, err
	}
	proofs, err := s.proveAncestors(ctx, heights, rootHeight)
	if err != nil {
		return nil, err
	}
	if proofs[0].Verify(heights[0], protocol.Hash(request.GetAncestorsRoot())) != nil {
		return nil, convertError(fmt.Errorf("%w: this node's block at root height %d has another ancestors_root", protocol.ErrForked, rootHeight))
	}
	response := new(salvorav1.GetRootAncestorsResponse)
	for _, proof := range proofs {
		response.Proofs = append(response.Proofs, encodeOptional(proof))
	}
	return response, nil
}

func (s *service) proveAncestors(ctx context.Context, heights []protocol.RootHeight, rootHeight protocol.RootHeight) ([]*protocol.AncestorProof, error) {
	return callLoop(ctx, s.QueryLoop, func(done func([]*protocol.AncestorProof, error)) {
		s.Ancestry.ProveAncestors(heights, rootHeight, done)
	})
}

// checkTokens fails unless this node's chain has each root block that tokens name. It waits up to timeout for a newer one.
func (s *service) checkTokens(ctx context.Context, tokens []protocol.Token, timeout time.Duration) error {
	references := protocol.ListRootBlocks(tokens)
	if len(references) == 0 {
		return nil
	}
	var minTime protocol.Timestamp
	for _, reference := range references {
		minTime = max(minTime, reference.Timestamp)
	}
	newest, err := s.waitForRoot(ctx, timeout, 0, minTime)
	if err != nil {
		return err
	}
	return convertError(receipt.CheckAncestors(newest, references, func(heights []protocol.RootHeight) ([]*protocol.AncestorProof, error) {
		return s.proveAncestors(ctx, heights, newest.Height)
	}))
}

// waitForRoot returns the newest root block once it has reached minHeight and minTime, or receipt.ErrBehind after timeout.
func (s *service) waitForRoot(ctx context.Context, timeout time.Duration, minHeight protocol.RootHeight, minTime protocol.Timestamp) (protocol.RootReference, error) {
	for deadline := time.After(timeout); ; {
		var rootSignal <-chan struct{}
		newest, err := callLoop(ctx, s.QueryLoop, func(done func(protocol.RootReference, error)) {
			rootSignal = s.Query.GetRootSignal()
			done(s.Ancestry.GetNewest(), s.Query.CheckStarted())
		})
		if err != nil || newest.Height >= minHeight && newest.Timestamp >= minTime {
			return newest, err
		}
		select {
		case <-rootSignal:
		case <-deadline:
			if newest.Height < minHeight {
				return newest, convertError(fmt.Errorf("%w: root height is %d, and the request needs %d", receipt.ErrBehind, newest.Height, minHeight))
			}
			return newest, convertError(fmt.Errorf("%w: root time is %d, and a token needs %d", receipt.ErrBehind, newest.Timestamp, minTime))
		case <-ctx.Done():
			return newest, ctx.Err()
		}
	}
}
