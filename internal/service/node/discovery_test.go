package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func TestLookupEndsIfANodeClaimsAFalseEpoch(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	const statusPath = "/salvora.v1.LedgerService/GetNetworkStatus"
	mux.Handle(statusPath, connect.NewUnaryHandlerSimple(statusPath,
		func(context.Context, *salvorav1.GetNetworkStatusRequest) (*salvorav1.GetNetworkStatusResponse, error) {
			return &salvorav1.GetNetworkStatusResponse{Epoch: 1000}, nil
		}))
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	discovery := peerDiscovery{genesis: rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 1, time.Minute)).Genesis}
	state, err := discovery.fetchLaterState(t.Context(), server.URL, 0, 100*time.Millisecond)
	require.ErrorContains(t, err, "state of epoch 1000")
	require.Nil(t, state)
}
