package wallet

import (
	"context"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const balancePollInterval = 250 * time.Millisecond

// BalanceReader is the part of client.Client that AwaitBalance uses.
type BalanceReader interface {
	GetBalance(ctx context.Context, address protocol.Address, after ...protocol.Token) (client.Balance, error)
}

// AwaitBalance reads the account at address until isExpected. No later read of reader is older.
func AwaitBalance(ctx context.Context, reader BalanceReader, address protocol.Address, isExpected func(client.Balance) bool) error {
	for {
		if balance, err := reader.GetBalance(ctx, address); err != nil || isExpected(balance) {
			return err
		}
		if !realtime.Sleep(ctx, balancePollInterval) {
			return context.Cause(ctx)
		}
	}
}
