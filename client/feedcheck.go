package client

import (
	"context"
	"fmt"
	"math/big"
	"sync"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// feedSampleInterval is the pause between a feed's balance reads, and the timeout of each, in answer timeouts.
const feedSampleInterval = 4

// feedCheck finds omitted events by comparing a feed's sums with verified balances. Each balance bounds the account's
// balance at the feed's start, and the bounds of a complete feed have a value in common. It is safe for concurrent use.
type feedCheck struct {
	client  *Client
	address protocol.Address
	start   protocol.FeedCursor

	mutex                            sync.Mutex
	credits, debits                  big.Int        // Of the pages so far.
	pending                          *balanceSample // Nil while no sample waits for the feed.
	minStartBalance, maxStartBalance *big.Int       // Nil before the first sample.
}

// balanceSample is a balance that includes every event before the feed's start, the events of credits and debits, and
// no event after end. It may include any of the others.
type balanceSample struct {
	amount, credits, debits big.Int
	end                     protocol.FeedCursor
}

// readSamples runs until ctx ends. A failed read delays only the check, and never the feed.
func (f *feedCheck) readSamples(ctx context.Context) {
	if f.address == protocol.GetBondAddress() { // Its credits go to no account.
		return
	}
	for interval := feedSampleInterval * f.client.directory.answerTimeout; ctx.Err() == nil; realtime.Sleep(ctx, interval) {
		sample := f.beginSample()
		readCtx, cancel := context.WithTimeout(ctx, interval)
		if sample != nil && f.readBalance(readCtx, sample) == nil {
			f.mutex.Lock()
			f.pending = sample
			f.mutex.Unlock()
		}
		cancel()
	}
}

// beginSample returns nil while the previous sample is pending.
func (f *feedCheck) beginSample() *balanceSample {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pending != nil {
		return nil
	}
	sample := new(balanceSample)
	sample.credits.Set(&f.credits)
	sample.debits.Set(&f.debits)
	return sample
}

// readBalance completes sample. A credit can be committed long before a balance has it, so the read waits for those of
// all blocks up to the current heads.
func (f *feedCheck) readBalance(ctx context.Context, sample *balanceSample) error {
	c, payments := f.client, []protocol.Payment{{Payee: f.address}}
	heads, err := c.readHeads(ctx, nil)
	if err != nil {
		return err
	}
	if !c.getCursorAfter(heads).Covers(f.start) {
		return receipt.ErrBehind
	}
	c.locatePayees(ctx, payments, heads.Headers[heads.GetSlotAuthority()].Slots.Version)
	var tokens []protocol.Token
	for _, header := range heads.Headers {
		tokens = append(tokens, c.session.GetBlockTokens(header, heads.RootHeight, payments)...)
	}
	balance, err := c.GetBalance(ctx, f.address, tokens...)
	if err == nil {
		heads, err = c.readHeads(ctx, nil)
	}
	if err != nil {
		return err
	}
	sample.amount.SetUint64(uint64(balance.Amount))
	sample.end = c.getCursorAfter(heads)
	return nil
}

// checkPage takes the next page, whose events the client's session must have recorded.
func (f *feedCheck) checkPage(page *PaymentPage) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, event := range page.Events {
		addAmounts(&f.credits, event.Received)
		addAmounts(&f.debits, event.Sent, event.Fee, event.AccountPrice)
	}
	for _, payout := range page.Payouts {
		addAmounts(&f.credits, payout.Amount)
	}
	sample := f.pending
	if sample == nil || !page.Cursor.Covers(sample.end) {
		return nil
	}
	f.pending = nil
	if bound := sample.computeStartBalance(&f.credits, &sample.debits); f.minStartBalance == nil || bound.Cmp(f.minStartBalance) > 0 {
		f.minStartBalance = bound
	}
	if bound := sample.computeStartBalance(&sample.credits, &f.debits); f.maxStartBalance == nil || bound.Cmp(f.maxStartBalance) < 0 {
		f.maxStartBalance = bound
	}
	if difference := new(big.Int).Sub(f.minStartBalance, f.maxStartBalance); difference.Sign() > 0 {
		return fmt.Errorf("%w: the verified balance differs from the events by at least %d, so the gateway has omitted one; "+
			"read from cursor %s at another gateway, and skip the events that you have", protocol.ErrInvalidProof, difference, f.start)
	}
	return nil
}

// computeStartBalance returns the balance at the feed's start if the sample includes exactly credits and debits.
func (s *balanceSample) computeStartBalance(credits, debits *big.Int) *big.Int {
	balance := new(big.Int).Sub(&s.amount, credits)
	return balance.Add(balance, debits)
}

func addAmounts(sum *big.Int, amounts ...protocol.Amount) {
	for _, amount := range amounts {
		sum.Add(sum, new(big.Int).SetUint64(uint64(amount)))
	}
}
