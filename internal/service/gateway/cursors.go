package gateway

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

// checkChain refuses a cursor of another network or of a lost chain, whose heights would skip events.
func (s *service) checkChain(ctx context.Context, cursor protocol.FeedCursor) error {
	if err := cursor.CheckNetwork(s.store.Network); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if s.ledger.Verifier.HasRootBlock(cursor.GetRootBlock()) { // The store stays readable without validators.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	switch err := s.ledger.Verifier.CheckRootBlock(ctx, cursor.GetRootBlock()); {
	case err == nil:
		return nil
	case errors.Is(err, protocol.ErrForked):
		return connect.NewError(connect.CodeDataLoss, err)
	case errors.Is(err, receipt.ErrBeyondHorizon):
		return connect.NewError(connect.CodeOutOfRange, err)
	default:
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w: no validator has proved the cursor: %w", receipt.ErrBehind, err))
	}
}

// formatChainCursor returns cursor in the form c4. The gateway must have verified the blocks before cursor.
func (s *service) formatChainCursor(cursor protocol.FeedCursor) string {
	return cursor.WithRootBlock(s.ledger.Verifier.GetRootBlock()).String()
}

// selectCursorFormat returns the formatter for the responses to query. A light client parses their cursors, and may know
// only the form c2. It needs proofs, and sends no c4 cursor.
func (s *service) selectCursorFormat(query *paymentstore.Query) func(protocol.FeedCursor) string {
	if query.OmitProofs || query.Cursor.GetAccount() == nil && !query.Cursor.GetRootBlock().IsZero() {
		return s.formatChainCursor
	}
	return protocol.FeedCursor.String
}
