package gateway_test

import (
	"context"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/node"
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

func TestFeedRefusesADebitWithAnAlteredAccountPrice(t *testing.T) {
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
	var group protocol.TransferGroup
	require.NoError(t, codec.Decode(message.GetEvents()[0].GetTransferProof(), &group))
	group.Debits[0].AccountPrice++
	message.Events[0].TransferProof = codec.Encode(&group)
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

// omittingGateway passes on the pages of an honest gateway without the transfers whose ids are in omittedIDs.
type omittingGateway struct {
	salvorav1connect.UnimplementedGatewayServiceHandler
	honest     salvorav1connect.GatewayServiceClient
	omittedIDs []protocol.TransferID
}

func (g omittingGateway) isOmitted(event *salvorav1.PaymentEvent) bool {
	return slices.ContainsFunc(g.omittedIDs, func(id protocol.TransferID) bool { return id.String() == event.GetTransfer().GetId() })
}

func (g omittingGateway) GetHistory(ctx context.Context, request *salvorav1.GetHistoryRequest) (*salvorav1.GetHistoryResponse, error) {
	response, err := g.honest.GetHistory(ctx, request)
	if err == nil {
		response.Events = slices.DeleteFunc(response.Events, g.isOmitted)
	}
	return response, err
}

func (g omittingGateway) WatchPayments(
	ctx context.Context, request *salvorav1.WatchPaymentsRequest, stream *connect.ServerStream[salvorav1.WatchPaymentsResponse],
) error {
	source, err := g.honest.WatchPayments(ctx, request)
	for err == nil && source.Receive() {
		source.Msg().Events = slices.DeleteFunc(source.Msg().Events, g.isOmitted)
		err = stream.Send(source.Msg())
	}
	return err
}

func (f *fixture) startOmittingGateway(omittedIDs ...protocol.TransferID) (url string) {
	listener, url := f.openListener()
	handler := api.NewGatewayMux(omittingGateway{honest: f.service, omittedIDs: omittedIDs}, http.NotFoundHandler())
	f.t.Cleanup(node.ServeHTTP(listener, handler, node.Access{}, slog.New(slog.DiscardHandler), func(err error) { f.t.Error(err) }))
	return url
}

// payFromMerchant returns the id of a settled payment to shard 1.
func (f *fixture) payFromMerchant(amount protocol.Amount) protocol.TransferID {
	receipt, err := f.ledger.Pay(f.ctx, f.network.GetAccount(0, 1), f.network.GetAccount(1, 0).Public(), amount)
	require.NoError(f.t, err)
	return receipt.Transfer.ID
}

// readCheckedHistory reads the merchant's history before start until a read fails or is compared with the balance. It
// reads one event at a time, and calls getReader for each page.
func (f *fixture) readCheckedHistory(getReader func() *client.Gateway, start protocol.FeedCursor) error {
	for cursor := start; ; {
		page, err := getReader().GetHistory(f.ctx, f.merchant, cursor, 1)
		if err != nil || page.IsBalanceChecked {
			return err
		}
		if cursor = page.Cursor; cursor == nil {
			cursor = start
		}
	}
}

func TestHistoryFailsOnlyIfTheBalanceShowsAnOmittedEvent(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	ids := []protocol.TransferID{f.payMerchant(1), f.payFromMerchant(3), f.payMerchant(0)}
	oldCursor := f.getCursor()
	f.payMerchant(1)
	f.payFromMerchant(100)
	for _, cursor := range []protocol.FeedCursor{oldCursor, f.getCursor()} {
		for _, isReaderShared := range []bool{true, false} { // Each run of the history command has a new reader.
			readHistory := func(url string) error {
				getReader := func() *client.Gateway { return f.newReader(url) }
				if isReaderShared {
					getReader = sync.OnceValue(getReader)
				}
				return f.readCheckedHistory(getReader, cursor)
			}
			for _, id := range ids {
				err := readHistory(f.startOmittingGateway(id))
				require.ErrorIs(t, err, protocol.ErrInvalidProof)
				require.ErrorContains(t, err, "has omitted an event")
			}
			require.NoError(t, readHistory(f.url))
		}
	}
}

func TestHistoryWithAnUnsettledCreditIsReturnedUnchecked(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.waitForReadiness(http.StatusOK, "ready")
	f.setShardFrozen(0, true)
	transfer := f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 1), 5)
	_, err := f.ledger.SubmitAndWait(f.ctx, transfer, client.StatusCommitted)
	require.NoError(t, err)
	page, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, f.getCursor(), 10)
	require.NoError(t, err)
	require.Equal(t, []protocol.TransferID{transfer.ID}, listIDs(page))
	require.False(t, page.IsBalanceChecked)

	f.setShardFrozen(0, false)
	require.NoError(t, f.readCheckedHistory(func() *client.Gateway { return f.newReader(f.url) }, f.getCursor()))
}

func TestFeedFromTheGenesisFailsForAnOmissionBeforeItsFirstBalance(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	reader := f.newReader(f.startOmittingGateway(f.payMerchant(1)))
	err := reader.WatchPayments(f.ctx, f.merchant, protocol.NewGenesisCursor(shardCount), func(*client.PaymentPage) error { return nil })
	require.ErrorIs(t, err, protocol.ErrInvalidProof)
	require.ErrorContains(t, err, "by at least 5")
}
