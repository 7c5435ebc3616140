package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxPayeeReads bounds a client's concurrent reads of payees.
	maxPayeeReads = 64
	// maxKnownPayees bounds the cache of existing payees.
	maxKnownPayees = 1 << 20
)

// ChargeError reports that an order costs more than its limit. The call has signed no transfer with that cost.
type ChargeError struct{ Required, Limit protocol.Amount }

func (e *ChargeError) Error() string {
	return fmt.Sprintf("the max charge is %d, expected at least %d for the fees and for the account price of each new payee that gets less than that price",
		e.Limit, e.Required)
}

// chargeCalculator computes the charges of payments. It caches the addresses that are proved to have an account, which is never deleted.
// It is safe for concurrent use.
type chargeCalculator struct {
	reader    *reader.Reader
	readSlots *semaphore.Weighted
	mutex     sync.Mutex
	existing  map[protocol.Address]bool
}

func newChargeCalculator(reads *reader.Reader) *chargeCalculator {
	return &chargeCalculator{reader: reads, readSlots: semaphore.NewWeighted(maxPayeeReads), existing: make(map[protocol.Address]bool)}
}

func (c *chargeCalculator) hasPayee(payee protocol.Address) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.existing[payee]
}

func (c *chargeCalculator) addPayee(payee protocol.Address) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.existing) == maxKnownPayees {
		clear(c.existing)
	}
	c.existing[payee] = true
}

// GetRequiredCharge returns the protocol.Transfer.MaxCharge that payments need: the fees, and the account price of each payee that
// gets less than that price and is proved to have no account.
func (c *Client) GetRequiredCharge(ctx context.Context, payments ...protocol.Payment) (protocol.Amount, error) {
	if err := c.RefreshPrices(ctx); err != nil {
		return 0, err
	}
	return c.charges.getCharge(ctx, c.GetPriceLimits(), payments)
}

func (c *chargeCalculator) getCharge(ctx context.Context, prices protocol.RuleSet, payments []protocol.Payment) (protocol.Amount, error) {
	reads, ctx := errgroup.WithContext(ctx)
	payees := slices.DeleteFunc(listSmallPayees(prices, payments), c.hasPayee)
	exists := make([]bool, len(payees))
	for index, payee := range payees {
		reads.Go(func() (err error) {
			exists[index], err = c.readExistence(ctx, payee)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return 0, err
	}
	newPayeeCount := len(slices.DeleteFunc(exists, func(exists bool) bool { return exists }))
	return computeCharge(prices, len(payments), newPayeeCount), nil
}

// GetLimitedCharge is GetRequiredCharge up to limit. It fails with a ChargeError if the current prices already exceed limit.
func (c *Client) GetLimitedCharge(ctx context.Context, limit protocol.Amount, payments ...protocol.Payment) (protocol.Amount, error) {
	charge, err := c.GetRequiredCharge(ctx, payments...)
	if charge <= limit {
		return charge, err
	}
	if charge, err = c.charges.getCharge(ctx, c.GetRules(), payments); charge > limit {
		return 0, &ChargeError{Required: charge, Limit: limit}
	}
	return limit, err
}

func (c *chargeCalculator) readExistence(ctx context.Context, payee protocol.Address) (bool, error) {
	if c.readSlots.Acquire(ctx, 1) != nil {
		return false, context.Cause(ctx)
	}
	defer c.readSlots.Release(1)
	if c.hasPayee(payee) {
		return true, nil
	}
	balance, err := c.reader.GetBalance(ctx, payee)
	if balance.Exists {
		c.addPayee(payee)
	}
	return balance.Exists, err
}

// listSmallPayees returns the distinct payees for which payments can cost the account price.
func listSmallPayees(prices protocol.RuleSet, payments []protocol.Payment) (payees []protocol.Address) {
	for _, payment := range payments {
		if payment.Amount < prices.AccountPrice && !payment.IsDeposit() && !slices.Contains(payees, payment.Payee) {
			payees = append(payees, payment.Payee)
		}
	}
	return payees
}

// listPossibleCharges returns each value that GetRequiredCharge can have for payments.
func (c *Client) listPossibleCharges(payments []protocol.Payment) (charges []protocol.Amount) {
	prices := c.GetPriceLimits()
	for newPayeeCount := range len(listSmallPayees(prices, payments)) + 1 {
		charges = append(charges, computeCharge(prices, len(payments), newPayeeCount))
	}
	return charges
}

func computeCharge(prices protocol.RuleSet, paymentCount, newPayeeCount int) protocol.Amount {
	return prices.Fee*protocol.Amount(paymentCount) + prices.AccountPrice*protocol.Amount(newPayeeCount)
}

// GetFees returns the protocol.Transfer.MaxCharge that covers paymentCount payments to existing accounts, by GetPriceLimits.
func (c *Client) GetFees(paymentCount int) protocol.Amount {
	return c.GetPriceLimits().Fee * protocol.Amount(paymentCount)
}

// GetRules returns the protocol version and the prices of the newest block that the client has verified, or of the genesis.
func (c *Client) GetRules() protocol.RuleSet {
	return c.verifier.GetRules()
}

// GetPriceLimits is GetRules with the higher of each price while an upgrade is scheduled. A transfer that allows those stays
// valid across the activation, and costs only the prices of its block.
func (c *Client) GetPriceLimits() protocol.RuleSet {
	return c.verifier.GetPriceLimits()
}

// RefreshPrices reads a recent block if the prices of GetRules may be outdated. The calls that sign a transfer do so themselves.
func (c *Client) RefreshPrices(ctx context.Context) error {
	return c.verifier.RefreshPrices(ctx)
}

// withPrices returns the parameters of the genesis with the prices of rules.
func (c *Client) withPrices(rules protocol.RuleSet) *protocol.Parameters {
	current := c.genesis.GetRules()
	current.SetRuleSet(rules)
	return &current.Parameters
}
