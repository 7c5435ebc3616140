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
	root := cursor.GetRootBlock()
	// The store stays readable without validators.
	if isStored, err := s.store.HasRootBlock(root); err != nil || isStored || s.ledger.Verifier.HasRootBlock(root) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if s.ledger.Verifier.ProveAncestor(ctx, root) { // In a halt, no validator has a newer tip.
		return nil
	}
	switch err := s.ledger.Verifier.CheckRootBlock(ctx, root); {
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

// cursorFormatter returns the text of a cursor that holds only offsets.
type cursorFormatter func(protocol.FeedCursor) string

// newChainFormatter returns the formatter of cursors that name their chain. The gateway must already have verified the
// blocks before them. The form is c4, or a CursorGatewayFeed if the offsets alone would repeat events that query excludes.
func (s *service) newChainFormatter(query *paymentstore.Query) (cursorFormatter, error) {
	root := s.ledger.Verifier.GetRootBlock()
	err := s.store.RaiseRootBlock(root) // checkChain then accepts the cursors without validators, also after a restart.
	if len(query.Excluded.Positions) == 0 {
		return func(cursor protocol.FeedCursor) string { return cursor.WithRootBlock(root).String() }, err
	}
	account := &protocol.AccountCursor{
		Kind: protocol.CursorGatewayFeed, Tag: protocol.GetAccountTag(query.Address), AccountTotals: protocol.NewAccountTotals(0, 0),
		Coverage: query.Excluded, RootBlock: root,
	}
	return func(cursor protocol.FeedCursor) string { return cursor.WithAccount(account).String() }, err
}

// isLightClient reports whether the sender of query may parse the cursors of responses, and know only the form c2. Such a
// client needs proofs, and sends no cursor of newChainFormatter.
func isLightClient(query *paymentstore.Query) bool {
	if account := query.Cursor.GetAccount(); account != nil {
		return !query.OmitProofs && account.Kind != protocol.CursorGatewayFeed
	}
	return !query.OmitProofs && query.Cursor.GetRootBlock().IsZero()
}
