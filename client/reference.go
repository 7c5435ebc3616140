package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// FindPayments returns up to limit transfers from or to address that have reference, before cursor and newest first. Cursors
// are as in GetHistory. Each event is proved, but an omitted one is not noticed: only a history or a feed shows that there is no other.
func (g *Gateway) FindPayments(ctx context.Context, address protocol.Address, reference []byte, cursor protocol.FeedCursor, limit uint32) (*PaymentPage, error) {
	if len(reference) == 0 || len(reference) > protocol.MaxReferenceSize {
		return nil, fmt.Errorf("the reference has %d bytes, expected 1 to %d", len(reference), protocol.MaxReferenceSize)
	}
	if cursor.GetAccount() != nil {
		return nil, fmt.Errorf("%w: it belongs to a feed or to a whole history", protocol.ErrInvalidCursor)
	}
	if err := g.checkCursor(ctx, address, cursor); err != nil {
		return nil, err
	}
	events, next, _, err := g.fetchHistoryPage(ctx, address, reference, cursor, limit)
	if gap, isGap := errors.AsType[*GapError](err); isGap {
		gap.ResumeCursor = g.addRootBlock(gap.ResumeCursor)
	}
	if err != nil {
		return nil, fmt.Errorf("find the payments of %s: %w", address, err)
	}
	page := &PaymentPage{Cursor: g.addRootBlock(next)}
	for _, event := range events {
		if event.payment == nil || !bytes.Equal(event.payment.Transfer.Reference, reference) {
			return nil, fmt.Errorf("%w: %s has returned an event with another reference", protocol.ErrInvalidProof, g.node.URL)
		}
		page.addEvent(&event)
	}
	return page, nil
}
