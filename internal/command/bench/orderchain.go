package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// orderClientCount clients, which share no state, race for each order.
	orderClientCount = 3
	// firstOrderClientID is the Record.Client of the first of them.
	firstOrderClientID = chainReaderID + 1
	// maxOrderDelay bounds the delay of each racing call, and the time after which an abandoned one ends.
	maxOrderDelay = time.Second
	// orderVariantCount is the period with which a chain's orders are unfunded, conflicting and repeated by a new Payer.
	orderVariantCount  = 4
	orderRetryInterval = 250 * time.Millisecond
	maxOrderAmount     = 20
)

// chainOrder is an order as the history records it.
type chainOrder struct {
	name      string
	payer     uint64
	payments  []RecordPayment
	createdAt time.Time
}

// runOrderChain funds a new account, which then pays one order after the other from several clients at once, and repeats
// earlier ones without a record of them. The history checker judges the outcomes.
func (c *spendChains) runOrderChain(ctx context.Context, endTime time.Time) error {
	account, err := c.fundAccount(ctx)
	if err != nil {
		return ignoreUnpaid(err)
	}
	key, payers := protocol.DeriveDevelopmentKey(account), make([]*client.Payer, orderClientCount)
	for index := range payers {
		payers[index] = c.orderClients[index].NewPayer(key, client.PayerOptions{})
		defer payers[index].Close()
	}
	var orders []chainOrder
	maxOrderCount := int(chainFunds / (maxOrderAmount + computeChainCost(&c.options.Cluster.Genesis.Parameters)))
	for err == nil && len(orders) < maxOrderCount && time.Now().Before(endTime) {
		variant, order := len(orders)%orderVariantCount, drawOrder(account, len(orders))
		if variant == 1 {
			order.payments[0].Amount = 2 * chainFunds
		}
		orders = append(orders, order)
		if err = c.raceOrder(ctx, payers, order, variant == 2); err == nil && variant == 3 {
			err = c.repeatOrder(ctx, orders[rand.IntN(len(orders))])
		}
	}
	if err != nil || len(orders) == 0 {
		return err
	}
	return c.repeatOrder(ctx, orders[0]) // After two minutes, the replay table no longer has it.
}

// drawOrder returns the order with index. All chains use the same names, which only the payer distinguishes.
func drawOrder(payer uint64, index int) chainOrder {
	order := chainOrder{name: fmt.Sprint("invoice-", index), payer: payer}
	for range 1 + rand.IntN(2) {
		order.payments = append(order.payments, RecordPayment{To: payer + 1 + rand.Uint64N(chainAccountCount), Amount: 1 + rand.N[protocol.Amount](maxOrderAmount/2-1)})
	}
	if rand.IntN(2) == 0 {
		order.createdAt = time.Now()
	}
	return order
}

// raceOrder pays order from all payers at once. The first abandons its call, as a process that crashes does. With
// hasConflict, the last orders another amount.
func (c *spendChains) raceOrder(ctx context.Context, payers []*client.Payer, order chainOrder, hasConflict bool) error {
	var racers sync.WaitGroup
	errs := make([]error, len(payers))
	for position, index := range rand.Perm(len(payers)) {
		racers.Go(func() {
			own := order
			if hasConflict && position == len(payers)-1 {
				own.payments = slices.Clone(order.payments)
				own.payments[0].Amount++
			}
			realtime.Sleep(ctx, rand.N(maxOrderDelay))
			if position == 0 {
				_ = c.callOrder(ctx, rand.N(maxOrderDelay), index, payers[index], own) // The history has the error.
				return
			}
			errs[position] = c.resolveOrder(ctx, index, payers[index], own)
		})
	}
	racers.Wait()
	return cmp.Or(errs...)
}

// repeatOrder uses a new Payer, which must find the order's debit in the validators' archive.
func (c *spendChains) repeatOrder(ctx context.Context, order chainOrder) error {
	index := rand.IntN(orderClientCount)
	payer := c.orderClients[index].NewPayer(protocol.DeriveDevelopmentKey(order.payer), client.PayerOptions{})
	defer payer.Close()
	return c.resolveOrder(ctx, index, payer, order)
}

// resolveOrder repeats order after each error, as docs/api.md asks, until it has an outcome or ctx ends.
func (c *spendChains) resolveOrder(ctx context.Context, clientIndex int, payer *client.Payer, order chainOrder) error {
	for {
		err := c.callOrder(ctx, c.options.Validity, clientIndex, payer, order)
		if err == nil || errors.Is(err, client.ErrRejected) || errors.Is(err, client.ErrConflict) {
			return nil
		}
		if !realtime.Sleep(ctx, orderRetryInterval) {
			return fmt.Errorf("order %q of account %d has no outcome: %w", order.name, order.payer, err)
		}
	}
}

// callOrder makes and records one call of PayOrder.
func (c *spendChains) callOrder(ctx context.Context, timeout time.Duration, clientIndex int, payer *client.Payer, order chainOrder) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	record := &Record{
		Type: RecordOrder, Row: c.allocateRow(), Client: firstOrderClientID + clientIndex, StartMicros: c.history.getMicros(time.Now()),
		Name: order.name, From: order.payer, To: order.payments[0].To, Amount: order.payments[0].Amount, MorePayments: order.payments[1:],
	}
	result, err := payer.PayOrder(ctx, client.Order{
		Name: order.name, CreatedAt: order.createdAt, Payments: convertPayments(order.payments), MaxCharge: chainFunds,
	}, client.StatusSettled)
	record.Status, record.DebitIndex, record.SettledRootHeight, record.Error = result.Status.String(), result.DebitIndex, result.SettledRootHeight, formatError(err)
	if result.Transfer != nil {
		record.ValidUntil = result.Transfer.GetValidUntil()
	}
	c.history.writeRecord(record)
	return err
}
