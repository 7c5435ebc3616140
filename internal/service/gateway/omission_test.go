package gateway_test

import (
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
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

	_, err = f.readFeed(f.startEmptyGateway(), protocol.NewGenesisCursor(shardCount))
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

// startEmptyGateway serves feeds that follow the heads and omit every event.
func (f *fixture) startEmptyGateway() (url string) {
	return f.startFaultyGateway(func(*salvorav1.WatchPaymentsRequest) (*salvorav1.WatchPaymentsResponse, error) {
		cursor, err := f.ledger.GetFeedCursor(f.ctx)
		return &salvorav1.WatchPaymentsResponse{Cursor: cursor.String()}, err
	})
}

// readCheckedFeed follows the merchant's feed from the current heads until its client has read maxReadCount
// balances. It calls onRead at the first page after each read.
func readCheckedFeed(t *testing.T, maxReadCount int64, startGateway func(*fixture) string, onRead func(*fixture)) error {
	var readCount atomic.Int64
	f := newFixture(t, apitest.Options{})
	url := startGateway(f)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, Transport: f.ledger.NewForwarder(), ModifyResponse: func(response *http.Response) error {
		if response.Request.URL.Path == salvorav1connect.LedgerServiceGetBalanceProcedure {
			readCount.Add(1)
		}
		return nil
	}})
	t.Cleanup(proxy.Close)
	reader, err := f.newClient(client.Options{URLs: []string{proxy.URL}, DisableDirect: true}).NewGateway(url, testTimeout)
	require.NoError(t, err)
	var lastCount int64
	return reader.WatchPayments(f.ctx, f.merchant, f.getCursor(), func(*client.PaymentPage) error {
		if count := readCount.Load(); count >= maxReadCount {
			return errFeedComplete
		} else if count > lastCount {
			lastCount = count
			onRead(f)
		}
		return nil
	})
}

func TestFeedFailsIfTheBalanceShowsAnOmittedEvent(t *testing.T) {
	for name, changeBalance := range map[string]func(*fixture){
		"credit": func(f *fixture) { f.payMerchant(1) },
		"debit": func(f *fixture) {
			_, err := f.ledger.Pay(f.ctx, f.network.GetAccount(0, 1), f.network.GetAccount(1, 0).Public(), 1)
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorIs(t, readCheckedFeed(t, math.MaxInt64, (*fixture).startEmptyGateway, changeBalance), protocol.ErrInvalidProof)
		})
	}
}

func TestCompleteFeedAgreesWithTheBalance(t *testing.T) {
	err := readCheckedFeed(t, 3, func(f *fixture) string { f.startGateway(); return f.url }, func(f *fixture) {
		f.payMerchant(0)
		f.payMerchant(1)
		for _, payee := range []protocol.Address{f.merchant, protocol.DeriveDevelopmentKey(1 << 40).Public()} {
			_, err := f.ledger.Pay(f.ctx, f.network.GetAccount(0, 1), payee, 1)
			require.NoError(t, err)
		}
		_, err := f.ledger.Pay(f.ctx, f.network.GetAccount(0, 1), f.merchant, 2*protocol.DevelopmentBalance)
		require.ErrorIs(t, err, client.ErrRejected)
	})
	require.ErrorIs(t, err, errFeedComplete)
}

func TestCreditThatSettlesAfterTheStartOfAFeedIsNoOmission(t *testing.T) {
	err := readCheckedFeed(t, 3, func(f *fixture) string {
		f.startGateway()
		f.waitForReadiness(http.StatusOK, "ready")
		f.setShardFrozen(0, true)
		_, err := f.ledger.SubmitAndWait(f.ctx, f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 1), 5), client.StatusCommitted)
		require.NoError(t, err)
		return f.url
	}, func(f *fixture) { f.setShardFrozen(0, false) })
	require.ErrorIs(t, err, errFeedComplete)
}
