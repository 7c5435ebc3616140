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
)

// runHoldChain funds a new account, which then opens one hold after the other. The history checker judges the outcomes.
func (c *spendChains) runHoldChain(ctx context.Context, endTime time.Time) error {
	accountCount := c.options.Cluster.Genesis.DevelopmentAccountCount
	payer := accountCount + rand.Uint64N(1<<52)
	_, _, err := c.sendPayments(ctx, chainPayer{index: rand.Uint64N(accountCount), funds: chainFunds}, []RecordPayment{{To: payer, Amount: chainFunds}})
	for chargeReserve := computeChainCost(&c.options.Cluster.Genesis.Parameters); err == nil && time.Now().Before(endTime); {
		if err = c.raceCaptures(ctx, payer, chargeReserve); errors.Is(err, client.ErrExpired) {
			err = nil
		}
	}
	if errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrRejected) { // The next chain has new funds.
		return nil
	}
	return err
}

// raceCaptures opens a hold, and sends its split captures and its void without waiting for each other. It returns the error
// of the open, or else any but an expiry.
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
	if _, row, err := c.sendTransfer(ctx, open, key, &Record{From: payer}, nil); err != nil {
		return fmt.Errorf("row %d, the open of a hold: %w", row, err)
	}
	var racers sync.WaitGroup
	errs := make([]error, racingCaptureCount+1)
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
	return errors.Join(errs...)
}
