package adversary

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// StateFlood describes valid transfers that enlarge a shard's state as fast as their payers can afford.
type StateFlood struct {
	// CreatesAccounts selects full batches to new addresses in the payers' shard. Otherwise each payer pays
	// itself, which adds only a replay entry.
	CreatesAccounts bool
	Rate            int // Transfers per second.
	// AddressCount spreads the payers over source addresses from 127.0.1.1, which exist by default only on Linux.
	// With 0 they share 127.0.0.1 with the honest clients.
	AddressCount uint8
}

// StateFloodResult counts the transfers of a StateFlood.
type StateFloodResult struct {
	PayerCount int             `json:"payers"`
	Sent       int64           `json:"sent"`
	Committed  int64           `json:"committed"`
	Cost       protocol.Amount `json:"cost"` // The decrease of the payers' balances.
}

// Run sends the flood until ctx ends. Its payers are half of the development accounts in slot 0, those with the
// highest indices, and each transfer has nearly the longest validity.
func (f StateFlood) Run(ctx context.Context, genesis *protocol.Genesis) (*StateFloodResult, error) {
	var keys []*protocol.SigningKey
	for index := genesis.DevelopmentAccountCount / 2; index < genesis.DevelopmentAccountCount; index++ {
		if key := protocol.DeriveDevelopmentKey(index); protocol.Address(key.Public()).Slot() == 0 {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("the upper half of the %d development accounts has none in slot 0", genesis.DevelopmentAccountCount)
	}
	ledgers := make([]*client.Client, max(f.AddressCount, 1))
	for index := range ledgers {
		options := client.Options{Genesis: genesis, LocalAddress: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
		if f.AddressCount > 0 {
			options.LocalAddress = &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+index))}
		}
		ledger, err := client.New(options)
		if err != nil {
			return nil, err
		}
		defer ledger.Close()
		ledgers[index] = ledger
	}
	var group errgroup.Group
	var sentCount, committedCount, cost atomic.Int64
	limiter := rate.NewLimiter(rate.Limit(f.Rate), floodBatchSize)
	countReceipt := func(receipt client.Receipt) {
		if receipt.Status == client.StatusSettled {
			committedCount.Add(1)
		}
	}
	for index, key := range keys {
		ledger := ledgers[index%len(ledgers)]
		group.Go(func() error {
			before, err := ledger.GetBalance(ctx, key.Public())
			for err == nil && limiter.Wait(ctx) == nil {
				if err = ledger.Submit(ctx, f.newTransfer(ledger, key), countReceipt); err == nil {
					sentCount.Add(1)
				} else if errors.Is(err, client.ErrTooManyPending) {
					err = nil
				}
			}
			readCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.DefaultValidity)
			defer cancel()
			after, readErr := ledger.GetBalance(readCtx, key.Public())
			cost.Add(int64(before.Amount - min(after.Amount, before.Amount)))
			return errors.Join(err, readErr)
		})
	}
	err := group.Wait()
	return &StateFloodResult{len(keys), sentCount.Load(), committedCount.Load(), protocol.Amount(cost.Load())}, err
}

func (f StateFlood) newTransfer(ledger *client.Client, key *protocol.SigningKey) *protocol.Transfer {
	transfer := &protocol.Transfer{
		Network: ledger.GetNetworkID(), Payer: key.Public(), AnchorTime: protocol.NewTimestamp(time.Now().Add(-time.Second)), MaxCharge: protocol.MaxAmount,
		Payments: []protocol.Payment{{Payee: key.Public(), Amount: 1}},
	}
	rand.Read(transfer.ID[:])
	for shard := ledger.GetShard(transfer.Payer); f.CreatesAccounts && len(transfer.Payments) < protocol.MaxPayees; {
		var payee protocol.Address
		if rand.Read(payee[:]); ledger.GetShard(payee) == shard {
			transfer.Payments = append(transfer.Payments, protocol.Payment{Payee: payee, Amount: 1})
		}
	}
	transfer.Sign(key)
	return transfer
}
