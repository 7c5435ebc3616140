package client

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

// maxOpenHistories bounds the unfinished histories whose sums a Gateway keeps. The check of another reads its events again.
const maxOpenHistories = 1024

// openHistory is a run of consecutive pages of one account.
type openHistory struct {
	eventSums
	address     protocol.Address
	start, next protocol.FeedCursor // Of the first page, and of the next.
}

// openHistories is safe for concurrent use.
type openHistories struct {
	mutex   sync.Mutex
	entries []*openHistory
}

// takeHistory removes and returns the history that continues at cursor, or else returns one that starts there.
func (o *openHistories) takeHistory(address protocol.Address, cursor protocol.FeedCursor) *openHistory {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for index, history := range slices.Backward(o.entries) {
		if history.address == address && slices.Equal(history.next, cursor) {
			o.entries = slices.Delete(o.entries, index, index+1)
			return history
		}
	}
	return &openHistory{address: address, start: slices.Clone(cursor)}
}

func (o *openHistories) addHistory(history *openHistory) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.entries = bounded.Append(o.entries, history, maxOpenHistories)
}

// checkHistoryPage takes the page at cursor. If it is the last, it compares the history with a verified balance, and sets
// page.IsBalanceChecked. A failed read is no evidence of an omission, and so no error.
func (g *Gateway) checkHistoryPage(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor, page *PaymentPage) error {
	history := g.histories.takeHistory(address, cursor)
	history.addPage(page, nil, nil)
	if history.next = page.Cursor; page.Cursor != nil {
		g.histories.addHistory(history)
		return nil
	}
	if page.OpeningBalance == nil || address == protocol.GetBondAddress() { // The credits of that address go to no account.
		return nil
	}
	lower, upper := g.readBalanceBounds(ctx, address, history.start)
	if lower == nil {
		return nil
	}
	sum := new(big.Int).Sub(&history.credits, &history.debits)
	addAmounts(sum, *page.OpeningBalance)
	if sum.Cmp(lower) < 0 || sum.Cmp(upper) > 0 {
		return fmt.Errorf("%s: %w: the history sums to %d, but the verified balance requires %d to %d, so the gateway has omitted an event; "+
			"read all pages again at another gateway", g.node.url, protocol.ErrInvalidProof, sum, lower, upper)
	}
	page.IsBalanceChecked = true
	return nil
}

// readBalanceBounds bounds the balance of address at cursor, by a verified balance and the gateway's events since cursor.
// The results are nil if a read fails.
func (g *Gateway) readBalanceBounds(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor) (lower, upper *big.Int) {
	ctx, cancel := context.WithTimeout(ctx, feedSampleInterval*g.client.directory.answerTimeout)
	defer cancel()
	var sample balanceSample
	if check := (feedCheck{client: g.client, address: address, start: cursor}); check.readBalance(ctx, &sample) != nil {
		return nil, nil
	}
	var total eventSums
	for next := sample.end; next != nil && !cursor.Covers(next); {
		page, err := g.fetchHistoryPage(ctx, address, next, 0)
		if err != nil {
			return nil, nil
		}
		sample.addPage(page, cursor, sample.settled)
		total.addPage(page, cursor, nil)
		next = page.Cursor
	}
	return sample.computeStartBalance(&total.credits, &sample.debits), sample.computeStartBalance(&sample.credits, &total.debits)
}
