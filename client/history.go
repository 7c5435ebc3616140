package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// defaultPageEvents is the limit of a history's page if the caller passes 0.
const defaultPageEvents = 100

// GetHistory returns up to limit events of address before cursor, newest first. The first cursor comes from
// GetFeedCursor or from a feed, and each further one from the previous page. The last page's Cursor is nil.
//
// The cursors carry what the older events must sum to, so the last page proves that all pages together hold every event
// that the account's balance included at the first one. If they do not, GetHistory returns that page with ErrIncomplete.
func (g *Gateway) GetHistory(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor, limit uint32) (page *PaymentPage, err error) {
	h := &history{gateway: g, address: address, limit: int(cmp.Or(limit, defaultPageEvents))}
	switch err = g.checkCursor(ctx, address, cursor); {
	case err != nil:
	case cursor.IsGenesis():
		page, err = h.readEmptyPage(ctx)
	default:
		if err = h.setStart(ctx, cursor); err == nil {
			page, err = h.readPage(ctx)
		}
	}
	if err != nil {
		err = fmt.Errorf("read the history of %s: %w", address, err)
	}
	return page, err
}

// history is one call of GetHistory.
type history struct {
	gateway  *Gateway
	address  protocol.Address
	limit    int
	position protocol.FeedCursor
	account  protocol.AccountCursor // Its totals lack the events after position.
	page     PaymentPage
}

// readEmptyPage returns the history before the genesis, which needs none of the later events.
func (h *history) readEmptyPage(ctx context.Context) (*PaymentPage, error) {
	opening, hasOpening, _, err := h.fetchOpening(ctx)
	if err != nil {
		return nil, err
	}
	if h.page.IsBalanceChecked = true; hasOpening {
		h.page.OpeningBalance = new(protocol.Amount(opening.Balance.Uint64()))
	}
	return &h.page, nil
}

// fetchOpening is verifyOpeningTotals for the gateway's proof.
func (h *history) fetchOpening(ctx context.Context) (opening protocol.AccountTotals, isProved bool, proof []byte, err error) {
	if _, _, proof, err = h.gateway.fetchHistoryPage(ctx, h.address, nil, h.gateway.reader.NewGenesisCursor(), 1); err == nil {
		opening, isProved, err = verifyOpeningTotals(h.gateway.reader.Genesis, h.address, proof)
	}
	return opening, isProved, proof, err
}

// setStart begins a new history at the heads, because a proof of the account can count events up to them.
func (h *history) setStart(ctx context.Context, cursor protocol.FeedCursor) (err error) {
	reads := h.gateway.reader
	ctx, cancel := context.WithTimeout(ctx, h.gateway.getReadTimeout())
	defer cancel()
	proved, kind, offsets := cursor, protocol.CursorFeedHistory, cursor.WithAccount(nil)
	if account := cursor.GetAccount(); account == nil {
		kind = protocol.CursorHistory
		if proved, err = reads.GetAccountCursor(ctx, h.address); err != nil {
			return err
		}
	} else if account.Kind != protocol.CursorFeed {
		h.account, h.position = *account, offsets
		return nil
	}
	h.account = *proved.GetAccount()
	h.account.Kind, h.account.Bound = kind, offsets
	end, err := reads.ReadEndCursor(ctx, h.account.RootBlock.Height, offsets)
	h.position, h.account.RootBlock = end.WithAccount(nil), end.GetRootBlock()
	return err
}

// readPage reads on while events after the start of the history take the place of those that the page must show.
func (h *history) readPage(ctx context.Context) (*PaymentPage, error) {
	for limit := uint32(h.limit); ; limit = maxPageEvents {
		events, next, openingProof, err := h.gateway.fetchHistoryPage(ctx, h.address, nil, h.position, limit)
		if err != nil {
			return h.handleError(ctx, err)
		}
		hasSkipped := false
		for _, event := range events {
			if h.page.countEvents() == h.limit {
				return h.getPage(), nil
			}
			hasSkipped = !h.addEvent(&event) || hasSkipped
		}
		if next == nil {
			return &h.page, h.checkOpening(openingProof)
		}
		if h.position = next; !hasSkipped || h.page.countEvents() == h.limit {
			return h.getPage(), nil
		}
	}
}

// addEvent reports whether event is before the start of the history.
func (h *history) addEvent(event *accountEvent) (isShown bool) {
	isCounted := h.account.Coverage.Covers(event.header)
	isShown = h.account.Bound == nil || event.Offset < h.account.Bound[event.Shard].TransferOffset
	if h.account.Kind == protocol.CursorFeedHistory {
		isShown = isShown || isCounted
		isCounted = isShown
	}
	if isCounted {
		h.account.AccountTotals = h.account.Subtract(event.AccountTotals)
	}
	if h.position[event.Shard].TransferOffset = event.Offset; isShown {
		h.page.addEvent(event)
	}
	return isShown
}

func (h *history) getPage() *PaymentPage {
	h.page.Cursor = h.position.WithAccount(&h.account)
	return &h.page
}

func (h *history) handleError(ctx context.Context, err error) (*PaymentPage, error) {
	gap, isGap := errors.AsType[*GapError](err)
	var opening protocol.AccountTotals
	var proof []byte
	if isGap {
		opening, _, proof, err = h.fetchOpening(ctx)
	}
	switch {
	case err == nil && h.account.Subtract(opening).IsZero(): // The gap holds no event.
		return &h.page, h.checkOpening(proof)
	case h.page.countEvents() > 0:
		return h.getPage(), nil // The next call fails.
	case err == nil:
		h.account.HasGap = true
		return nil, &GapError{Reason: gap.Reason, ResumeCursor: gap.ResumeCursor.WithAccount(&h.account)}
	}
	return nil, err
}

func (h *history) checkOpening(proof []byte) error {
	opening, hasOpening, err := verifyOpeningTotals(h.gateway.reader.Genesis, h.address, proof)
	if err != nil {
		return err
	}
	shortfall := h.account.Subtract(opening)
	if h.page.IsBalanceChecked = shortfall.IsZero(); hasOpening || shortfall.IsZero() {
		h.page.OpeningBalance = new(protocol.Amount(opening.Balance.Uint64()))
	}
	switch url, reason := h.gateway.node.URL, describeShortfall(shortfall, hasOpening); {
	case shortfall.IsZero() || h.account.HasGap:
		return nil
	case hasOpening:
		return fmt.Errorf("%w: %s has omitted an event (%w): %s; read all pages again at another gateway", ErrIncomplete, url, protocol.ErrInvalidProof, reason)
	default:
		return fmt.Errorf("%w at %s: %s; read all pages again at another gateway", ErrIncomplete, url, reason)
	}
}

// fetchHistoryPage returns verified events before position, and the next position, which is nil at the genesis.
func (g *Gateway) fetchHistoryPage(
	ctx context.Context, address protocol.Address, reference []byte, position protocol.FeedCursor, limit uint32,
) (events []accountEvent, next protocol.FeedCursor, openingProof []byte, err error) {
	position = position.WithAccount(nil) // Every release of the gateway takes this form.
	request := &salvorav1.GetHistoryRequest{Subject: &salvorav1.GetHistoryRequest_Address{Address: address.String()}, Cursor: position.String(), Limit: limit}
	request.Reference = reference
	var page *pageVerifier
	err = g.retryCall(ctx, func(ctx context.Context, _ *silenceTimer) error {
		page = newPageVerifier(g, address, slices.Clone(position), true)
		page.reference = reference
		response, err := g.service.GetHistory(ctx, request)
		if err != nil {
			return page.verifyError(err)
		}
		openingProof = response.GetOpeningProof()
		events, next, err = page.verifyPage(ctx, response, response.GetNextCursor())
		return err
	})
	if count := uint32(page.verifiedCount); errors.Is(err, receipt.ErrRetiredEpoch) && count > 0 && count < limit {
		return g.fetchHistoryPage(ctx, address, reference, position, count) // This page ends at the checkpoint, and only the next fails.
	}
	return events, next, openingProof, err
}
