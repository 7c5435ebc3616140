package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestS25GatewayWithALostChainSaysSoAndServesNoMixture(t *testing.T) {
	f := newFixture(t, apitest.Options{Age: time.Second})
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), f.payMerchant(0))
	cursor, err := f.ledger.GetAccountCursor(f.ctx, f.merchant)
	require.NoError(t, err)
	balance, err := f.fetchBalance(f.url)
	require.NoError(t, err)
	f.stopGateway()

	f.network = f.network.Revert(t)
	f.upstreamURLs = []string{f.network.GetURL(0), f.network.GetURL(1)}
	f.ledger = f.newClient(client.Options{URLs: f.upstreamURLs, DisableDirect: true})
	later := f.payMerchant(1)
	for range 2 { // The store keeps the lost chain.
		f.startGateway()
		f.waitForReadiness(http.StatusServiceUnavailable, "forked: this gateway's database holds a lost chain")
		_, err = f.fetchBalance(f.url)
		require.Equal(t, connect.CodeDataLoss, connect.CodeOf(err))
		_, err = f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String()})
		require.Equal(t, connect.CodeDataLoss, connect.CodeOf(err))

		// A client that reaches only this gateway still gets the proof.
		f.ledger = f.newClient(client.Options{URLs: []string{f.url}, DisableDirect: true})
		err = f.newReader(f.url).WatchPayments(f.ctx, f.merchant, cursor, func(*client.PaymentPage) error { return errFeedComplete })
		require.ErrorIs(t, err, client.ErrForked)
		f.stopGateway()
	}

	f.directory = t.TempDir()
	f.startGateway()
	f.ledger = f.newClient(client.Options{URLs: []string{f.url}, DisableDirect: true})
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), later)
	err = f.newReader(f.url).WatchPayments(f.ctx, f.merchant, cursor, func(*client.PaymentPage) error { return errFeedComplete })
	require.ErrorIs(t, err, client.ErrForked)
	service := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.url)
	_, err = service.GetBalance(f.ctx, &salvorav1.GetBalanceRequest{Address: f.merchant.String(), After: []string{balance.GetToken()}})
	require.Equal(t, connect.CodeDataLoss, connect.CodeOf(err))
}

func TestGatewayForwardsADelayedReplayOnlyWithinMaxAge(t *testing.T) {
	const delay = 30 * time.Second
	f := newFixture(t, apitest.Options{ClockOffset: -delay, Age: time.Second})
	f.startGateway()
	service := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.url)
	_, balanceErr := f.fetchBalance(f.url)
	_, headsErr := service.GetHeads(f.ctx, &salvorav1.GetHeadsRequest{})
	for _, err := range []error{balanceErr, headsErr} {
		require.ErrorContains(t, err, "unavailable: stale: ")
	}
	response, err := service.GetBalance(f.ctx, &salvorav1.GetBalanceRequest{Address: f.merchant.String(), MaxAgeMs: 60_000})
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(-delay), protocol.Timestamp(response.GetAsOfMs()).Time(), client.DefaultMaxAge)
}
