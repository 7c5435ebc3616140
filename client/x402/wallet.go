package x402

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// DefaultHoldDuration is the default of Wallet.HoldDuration.
const DefaultHoldDuration = time.Hour

// maxCaptureMargin bounds the time by which a server can prolong a new hold.
const maxCaptureMargin = 24 * time.Hour

// Wallet lets a Transport open holds for any server that asks for payment.
type Wallet struct {
	Ledger *client.Client
	Key    *protocol.SigningKey
	// HoldAmount is the amount of each hold.
	HoldAmount protocol.Amount
	// HoldDuration is the time for which each buys requests.
	HoldDuration time.Duration
	// MaxHolds bounds the holds that the Transport opens, and so what it spends. The default is 1.
	MaxHolds int
}

// openHold opens a hold for offer, or first resolves an earlier open. After nil, the caller looks for a hold again.
// It holds Transport.opening.
func (t *Transport) openHold(ctx context.Context, offer *requirements) error {
	wallet, margin := t.options.Wallet, time.Duration(offer.Extra.CaptureMarginSeconds)*time.Second
	switch {
	case wallet == nil:
		return errors.New("each hold is for another server, used up, about to expire or refused, and there is no Wallet")
	case t.pendingOpen != nil:
		receipt, err := wallet.Ledger.SubmitAndWait(ctx, t.pendingOpen, client.StatusCommitted)
		if t.recordOpen(t.pendingOpen, receipt.Status); t.pendingOpen != nil {
			return fmt.Errorf("open %s: %w", &t.pendingOpen.Hold.Terms, err)
		}
		return nil
	case t.openedCount >= cmp.Or(wallet.MaxHolds, 1):
		return fmt.Errorf("the Wallet has opened its MaxHolds of %d", t.openedCount)
	case offer.Amount > wallet.HoldAmount || margin > maxCaptureMargin:
		return fmt.Errorf("HoldAmount is %d and the server's margin is %s, expected at least the price and at most %s", wallet.HoldAmount, margin, maxCaptureMargin)
	}
	hold, receipt, err := wallet.Ledger.OpenHold(ctx, wallet.Key, client.HoldOptions{
		Amount: wallet.HoldAmount, Payees: []protocol.Address{offer.PayTo}, Duration: cmp.Or(wallet.HoldDuration, DefaultHoldDuration) + getClientMargin(offer),
		CaptureKey: &offer.Extra.CaptureKey, VoucherKey: new(protocol.Address(t.options.VoucherKey.Public())),
	})
	if hold == nil {
		return err
	}
	t.recordOpen(receipt.Transfer, receipt.Status)
	if err == nil || receipt.Status == client.StatusExpired && receipt.Transfer.MaxCharge < wallet.Ledger.GetFees(1) { // An upgrade has overtaken it.
		return nil
	}
	return fmt.Errorf("open %s: %w", hold, err)
}

// recordOpen offers a hold to servers only once its open can no longer execute, because a refusal is permanent.
func (t *Transport) recordOpen(open *protocol.Transfer, status client.Status) {
	switch t.pendingOpen = nil; status {
	case client.StatusExpired, client.StatusRejected, client.StatusConflict, client.StatusInvalid:
	case client.StatusCommitted, client.StatusSettled, client.StatusPruned:
		t.openedCount++
		t.mutex.Lock()
		defer t.mutex.Unlock()
		current := slices.DeleteFunc(slices.Clone(t.channels), func(c *channel) bool { return time.Now().After(c.terms.Expiry.Time()) })
		t.channels = slices.Concat(current, []*channel{newChannel(t.options.VoucherKey, &open.Hold.Terms)})
	default:
		t.pendingOpen = open
	}
}
