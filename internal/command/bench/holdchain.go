package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// holdPayeeCount is the number of payees of each hold. The first has the capture key.
	holdPayeeCount = 3
	// racingCaptureCount captures compete for a hold that covers two of them.
	racingCaptureCount = 3
	// raceValidity bounds the wait for the loser of a race, which ends only by its expiry.
	raceValidity = 5 * time.Second
	maxVoidDelay = 500 * time.Millisecond
	// One hold in expiringHoldPeriod gets no void, so that the ledger releases it.
	expiringHoldPeriod = 4
)

// runHoldChain funds a new account, which then opens one hold after the other. The history checker judges the outcomes.
func (c *spendChains) runHoldChain(ctx context.Context, endTime time.Time) error {
	payer, err := c.fundAccount(ctx)
	for chargeReserve := computeChainCost(&c.options.Cluster.Genesis.Parameters); err == nil && time.Now().Before(endTime); {
		if err = c.raceCaptures(ctx, payer, chargeReserve); errors.Is(err, client.ErrExpired) {
			err = nil
		}
	}
	return ignoreUnpaid(err)
}

// raceCaptures opens a hold, and sends its split captures, its void and a payment of held funds without waiting for each
// other. It returns the error of the open, or else any but an expiry and the rejection of that payment.
func (c *spendChains) raceCaptures(ctx context.Context, payer uint64, chargeReserve protocol.Amount) error {
	key, merchant := protocol.DeriveDevelopmentKey(payer), protocol.DeriveDevelopmentKey(payer+1)
	open := c.newTransfer(key.Public(), nil, c.options.Validity)
	terms := protocol.Hold{
		Payer: open.Payer, OpenID: open.ID, OpenTime: open.AnchorTime, Expiry: protocol.NewTimestamp(time.Now()).Add(raceValidity),
		Amount: 250, ChargeReserve: chargeReserve, CaptureKey: merchant.Public(),
	}
	var split []RecordPayment
	for index, amount := range [holdPayeeCount]protocol.Amount{85, 10, 5} {
		split = append(split, RecordPayment{To: payer + 1 + uint64(index), Amount: amount})
		terms.Payees = append(terms.Payees, protocol.DeriveDevelopmentKey(split[index].To).Public())
	}
	open.Hold = &protocol.HoldAction{Kind: protocol.KindOpen, Terms: terms}
	opened, row, err := c.sendTransfer(ctx, open, key, &Record{From: payer}, nil)
	if err != nil {
		return fmt.Errorf("row %d, the open of a hold: %w", row, err)
	}
	var racers sync.WaitGroup
	var spendErr error
	racers.Go(func() { spendErr = c.spendHeldFunds(ctx, payer, row, opened.Tokens) })
	errs := make([]error, racingCaptureCount+min(rand.IntN(expiringHoldPeriod), 1))
	for index := range errs {
		action, payments := &protocol.HoldAction{Kind: protocol.KindCapture, Terms: terms, MaxCaptured: terms.Amount}, split
		if index == racingCaptureCount {
			realtime.Sleep(ctx, rand.N(maxVoidDelay))
			action, payments = &protocol.HoldAction{Kind: protocol.KindVoid, Terms: terms}, nil
		}
		transfer := c.newTransfer(terms.Payer, payments, raceValidity)
		transfer.Hold = action
		racers.Go(func() {
			if _, row, err := c.sendTransfer(ctx, transfer, merchant, &Record{From: payer, CaptureKey: &terms.CaptureKey}, payments); err != nil && !errors.Is(err, client.ErrExpired) {
				errs[index] = fmt.Errorf("row %d, the %s of a hold: %v", row, action.Kind, err) //nolint:errorlint // No status of it may end the chain quietly.
			}
		})
	}
	racers.Wait()
	return errors.Join(append(errs, spendErr)...)
}

// spendHeldFunds reads the balance of payer after the open in row, and pays itself more than is spendable. That must be
// rejected unless a hold has ended meanwhile.
func (c *spendChains) spendHeldFunds(ctx context.Context, payer uint64, row int, tokens []protocol.Token) error {
	readCtx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	key := protocol.DeriveDevelopmentKey(payer)
	balance, err := recordRead(readCtx, c.reader, c.history, key.Public(), &Record{Client: chainReaderID, Row: row, Account: payer, Tokens: tokens})
	if err != nil {
		return nil //nolint:nilerr // A read may fail during a fault, and the history has its error.
	}
	payments := []RecordPayment{{To: payer, Amount: balance.Amount + 1}}
	_, row, err = c.sendTransfer(ctx, c.newTransfer(key.Public(), payments, raceValidity), key, &Record{From: payer}, payments)
	if err = ignoreUnpaid(err); err != nil {
		return fmt.Errorf("row %d, a payment of held funds: %w", row, err)
	}
	return nil
}
