package api_test

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
)

func TestReadsStarvePaymentsByStatusPolling(t *testing.T) {
	const pollerCount = 16
	network := apitest.NewNetwork(t, apitest.Options{})
	transport := &http.Transport{MaxIdleConnsPerHost: pollerCount}
	defer transport.CloseIdleConnections()
	service := salvorav1connect.NewLedgerServiceClient(&http.Client{Transport: transport}, network.GetURL(0))
	ctx, cancel := context.WithCancelCause(t.Context())
	var pollers sync.WaitGroup
	defer pollers.Wait()
	defer cancel(nil)
	for range pollerCount {
		pollers.Go(func() {
			var err error
			for err == nil {
				_, err = service.GetNetworkStatus(ctx, &salvorav1.GetNetworkStatusRequest{IncludeValidators: true})
			}
			cancel(err)
		})
	}
	for range 3 {
		transfer := network.NewTransfer(network.GetAccount(0, 0), network.GetAccount(1, 0), 1)
		response := postJSON(t, network, "Submit", object{"transfer": formatTransfer(transfer), "wait_for": "STATUS_SETTLED"})
		require.Equal(t, "STATUS_SETTLED", response.Result.Status)
	}
	require.NoError(t, context.Cause(ctx), "a poller failed")
}
