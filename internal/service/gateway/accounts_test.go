package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/protocol"
)

func TestGatewayOfChosenAccountsProvesTheirHistoriesAndFindsAReference(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	payOrder := func(shard protocol.ShardID, payee protocol.Address, reference string) protocol.TransferID {
		transfer, err := f.ledger.NewTransfer(f.network.GetAccount(shard, 0), []byte(reference), protocol.Payment{Payee: payee, Amount: 5})
		require.NoError(t, err)
		_, err = f.ledger.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
		require.NoError(t, err)
		return transfer.ID
	}
	stranger := protocol.Address(f.network.GetAccount(1, 1).Public())
	first := payOrder(0, f.merchant, "order 1")
	f.accounts = []protocol.Address{f.merchant}
	f.startGateway()
	payOrder(1, stranger, "order 1")
	payOrder(1, f.merchant, "order 2")
	f.stopGateway()
	second := payOrder(1, f.merchant, "order 1")
	f.startGateway()
	reader := f.newReader(f.url)

	history, err := reader.GetHistory(f.ctx, f.merchant, f.getCursor(), 0)
	require.NoError(t, err)
	require.True(t, history.IsBalanceChecked)
	require.Len(t, history.Events, 3)
	var eventCount int
	require.ErrorIs(t, reader.WatchPayments(f.ctx, f.merchant, protocol.NewGenesisCursor(shardCount), func(page *client.PaymentPage) error {
		if eventCount += len(page.Events); eventCount == 3 {
			return errFeedComplete
		}
		return nil
	}), errFeedComplete)

	var ids []protocol.TransferID
	for cursor := f.getCursor(); cursor != nil; {
		page, err := reader.FindPayments(f.ctx, f.merchant, []byte("order 1"), cursor, 1)
		require.NoError(t, err)
		for _, event := range page.Events {
			ids = append(ids, event.Transfer.ID)
		}
		cursor = page.Cursor
	}
	require.Equal(t, []protocol.TransferID{second, first}, ids)

	_, err = reader.GetHistory(f.ctx, stranger, f.getCursor(), 0)
	require.ErrorContains(t, err, "keeps only chosen accounts")
	require.ErrorContains(t, reader.WatchPayments(f.ctx, stranger, protocol.NewGenesisCursor(shardCount), nil), "keeps only chosen accounts")
}
