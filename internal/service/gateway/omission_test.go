package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// TestFeedRefusesAPageThatOmitsAnEvent omits a credit and an equal debit, so that no proven balance contradicts the feed.
func TestFeedRefusesAPageThatOmitsAnEvent(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.payMerchant(0)
	_, err := f.ledger.Pay(f.ctx, f.network.GetAccount(0, 1), f.network.GetAccount(1, 0).Public(), 5-f.network.Genesis.Parameters.Fee)
	require.NoError(t, err)
	balance, err := f.ledger.GetBalance(f.ctx, f.merchant)
	require.NoError(t, err)
	require.EqualValues(t, protocol.DevelopmentBalance, balance.Amount)

	url := f.startFaultyGateway(func(*salvorav1.WatchPaymentsRequest) (*salvorav1.WatchPaymentsResponse, error) {
		cursor, err := f.ledger.GetFeedCursor(f.ctx)
		return &salvorav1.WatchPaymentsResponse{Cursor: cursor.String()}, err
	})
	_, err = f.readFeed(url, protocol.NewGenesisCursor(shardCount))
	knownbug.Expect(t, "K7", func(t testing.TB) { require.ErrorIs(t, err, protocol.ErrInvalidProof) })
}

func TestFeedRefusesADebitWithoutTheProofOfItsAccountPrice(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	var expected []protocol.TransferID
	var transfers []*protocol.Transfer
	for range 2 {
		transfer := f.network.NewTransfer(f.network.GetAccount(0, 1), f.network.GetAccount(1, 0), 1)
		transfers, expected = append(transfers, transfer), append(expected, transfer.ID)
	}
	f.network.Do(func(simulation *querytest.Network) { simulation.Shards[0].Queue = transfers }) // Both go into one block.
	_, err := f.ledger.SubmitAndWait(f.ctx, transfers[1], client.StatusCommitted)
	require.NoError(t, err)
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), expected...)
	message, err := f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String()})
	require.NoError(t, err)
	require.Empty(t, message.GetEvents()[1].GetBodyProof(), "the events of a block share the proof")

	message.Events[0].BodyProof = nil
	url := f.startFaultyGateway(func(*salvorav1.WatchPaymentsRequest) (*salvorav1.WatchPaymentsResponse, error) { return message, nil })
	ids, err := f.readFeed(url, protocol.NewGenesisCursor(shardCount))
	require.Empty(t, ids)
	require.ErrorIs(t, err, protocol.ErrInvalidProof)
}
