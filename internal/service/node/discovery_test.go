package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// startLookupServer returns the URL of a node that claims epoch 1000.
func startLookupServer(t *testing.T, mux *http.ServeMux) string {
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
	t.Cleanup(server.Close)
	return server.URL
}

func TestLookupEndsIfANodeClaimsAFalseEpoch(t *testing.T) {
	t.Parallel()
	discovery := peerDiscovery{genesis: rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 1, time.Minute)).Genesis}
	state, _, err := discovery.fetchLaterState(t.Context(), startLookupServer(t, http.NewServeMux()), 0, 100*time.Millisecond)
	require.ErrorContains(t, err, "state of epoch 1000")
	require.Nil(t, state)
}

func TestLookupVerifiesNoTransitionBeforeTheHeadEpoch(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	const statePath, transitionsPath = "/salvora.v1.LedgerService/GetEpochState", "/salvora.v1.LedgerService/GetEpochTransitions"
	var firstEpoch atomic.Uint64
	mux := http.NewServeMux()
	mux.Handle(statePath, connect.NewUnaryHandlerSimple(statePath,
		func(context.Context, *salvorav1.GetEpochStateRequest) (*salvorav1.GetEpochStateResponse, error) {
			return new(salvorav1.GetEpochStateResponse), nil
		}))
	mux.Handle(transitionsPath, connect.NewUnaryHandlerSimple(transitionsPath,
		func(_ context.Context, request *salvorav1.GetEpochTransitionsRequest) (*salvorav1.GetEpochTransitionsResponse, error) {
			firstEpoch.Store(request.GetFromEpoch())
			cancel()
			return new(salvorav1.GetEpochTransitionsResponse), nil
		}))
	network := rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 1, time.Minute))
	discovery, head := peerDiscovery{genesis: network.Genesis}, network.NewGenesisState()
	head.Epoch = 999
	discovery.head.Store(head)
	_, _, err := discovery.fetchLaterState(ctx, startLookupServer(t, mux), head.Epoch, time.Minute)
	require.Error(t, err)
	require.EqualValues(t, head.Epoch, firstEpoch.Load())
}

func TestLookupReturnsTheProofThatHasOpenedTheEpoch(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{Age: 5 * time.Second, RunPast: func(simulation *querytest.Network) {
		simulation.IsReshuffling = true
		require.True(t, simulation.World.RunUntil(func() bool { return simulation.Chain.State.Epoch == 1 }, 4*time.Second))
		simulation.IsReshuffling = false
	}})
	discovery := peerDiscovery{genesis: network.Genesis}
	state, closing, err := discovery.fetchLaterState(t.Context(), network.GetURL(0), 0, time.Minute)
	require.NoError(t, err)
	require.Equal(t, state.Opening, closing.Header.Hash())
	require.NoError(t, closing.Verify(crypto.NewBLS(), state.Network, schedule.NewGenesisState(network.Genesis).Assignment.Root))
}
