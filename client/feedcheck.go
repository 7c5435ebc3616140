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
	eventSums                                       // Of the pages so far.
	pending                          *balanceSample // Nil while no sample waits for the feed.
	minStartBalance, maxStartBalance *big.Int       // Nil before the first sample.
}

// balanceSample is a balance that includes every event before the feed's start, the events of credits and debits, and
// no event after end. It may include any of the others.
type balanceSample struct {
	eventSums
	amount big.Int
	// The balance also includes every event before settled.
	settled, end protocol.FeedCursor
}

// eventSums holds what some events have added to a balance, and taken from it.
type eventSums struct{ credits, debits big.Int }

// addPage adds the events of page from first on and before end. A nil cursor is no bound.
func (s *eventSums) addPage(page *PaymentPage, first, end protocol.FeedCursor) {
	isInRange := func(shard protocol.ShardID, offset protocol.TransferOffset) bool {
		return (first == nil || offset >= first[shard].TransferOffset) && (end == nil || offset < end[shard].TransferOffset)
	}
	for _, event := range page.Events {
		if isInRange(event.Shard, event.Offset) {
			addAmounts(&s.credits, event.Received)
			addAmounts(&s.debits, event.Sent, event.Fee, event.AccountPrice)
		}
	}
	for _, payout := range page.Payouts {
		if isInRange(payout.Shard, payout.Offset) {
			addAmounts(&s.credits, payout.Amount)
		}
	}
}

// newSampleClient returns the client that reads the balances for c's feeds. With a checkpoint it has its own verifier,
// because following the epochs to the present would retire the committees that prove an old backlog.
func (c *Client) newSampleClient() *Client {
	if c.initialCheckpoint.Epoch == 0 {
		return c
	}
	return &Client{
		network: c.network, shardCount: c.shardCount, genesis: c.genesis, session: c.session, directory: c.directory,
		verifier: c.verifier.withCheckpoint(c.GetCheckpoint()),
	}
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

// readOpeningBalance gives a feed from the genesis its exact start balance, if the gateway proves it.
func (f *feedCheck) readOpeningBalance(ctx context.Context, gateway *Gateway) {
	if !protocol.NewGenesisCursor(len(f.start)).Covers(f.start) {
		return
	}
	if page, err := gateway.fetchHistoryPage(ctx, f.address, f.start, 1); err == nil && page.OpeningBalance != nil {
		balance := new(big.Int).SetUint64(uint64(*page.OpeningBalance))
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.narrowBounds(balance, balance)
	}
}

// narrowBounds intersects the bounds of the start balance with lower and upper. The caller must hold the mutex.
func (f *feedCheck) narrowBounds(lower, upper *big.Int) {
	if f.minStartBalance == nil || lower.Cmp(f.minStartBalance) > 0 {
		f.minStartBalance = lower
	}
	if f.maxStartBalance == nil || upper.Cmp(f.maxStartBalance) < 0 {
		f.maxStartBalance = upper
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
	c, payments := f.client.getSampleClient(), []protocol.Payment{{Payee: f.address}}
	heads, err := c.readHeads(ctx, nil)
	if err != nil {
		return err
	}
	if sample.settled = c.getCursorAfter(heads); !sample.settled.Covers(f.start) {
		return receipt.ErrBehind
	}
	c.locatePayees(ctx, payments, heads.Headers[heads.GetSlotAuthority()].Slots.Version)
	var tokens []protocol.Token
	for _, header := range heads.Headers {
		tokens = append(tokens, c.session.GetBlockTokens(header, &heads.proofs[0].Root.Header, payments)...)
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
	f.addPage(page, nil, nil)
	sample := f.pending
	if sample == nil || !page.Cursor.Covers(sample.end) {
		return nil
	}
	f.pending = nil
	f.narrowBounds(sample.computeStartBalance(&f.credits, &sample.debits), sample.computeStartBalance(&sample.credits, &f.debits))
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
