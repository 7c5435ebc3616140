package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/protocol"
)

// The credit is committed while the merchant's shard is frozen.
func TestS11BalanceReflectsACreditOfTheFeed(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	start := f.getAccountCursor()
	f.setShardFrozen(0, true)
	transfer := f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 1), 5)
	_, err := f.newClient(client.Options{}).SubmitAndWait(f.ctx, transfer, client.StatusCommitted)
	require.NoError(t, err)
	timer := time.AfterFunc(2*time.Second, func() { f.setShardFrozen(0, false) })
	defer timer.Stop()

	err = f.newReader(f.url).WatchPayments(f.ctx, f.merchant, start, func(page *client.PaymentPage) error {
		if slices.Contains(listIDs(page), transfer.ID) {
			return errFeedComplete
		}
		return nil
	})
	require.ErrorIs(t, err, errFeedComplete)
	balance, err := f.ledger.GetBalance(f.ctx, f.merchant)
	require.NoError(t, err)
	require.EqualValues(t, protocol.DevelopmentBalance+5, balance.Amount)
}

func TestBondAddressHasNoFeedAndNoHistory(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.merchant = protocol.GetBondAddress()
	_, err := f.readFeed(f.url, protocol.NewGenesisCursor(shardCount))
	require.ErrorContains(t, err, "the bond address has no account")
	_, err = f.readHistory(f.getCursor())
	require.ErrorContains(t, err, "the bond address has no account")
}
