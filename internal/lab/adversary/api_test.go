package adversary_test

import (
	"context"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// newEntryClient returns a client that uses only the given validators, in that order.
func newEntryClient(t *testing.T, n *apitest.Network, ids ...protocol.ValidatorID) (context.Context, *client.Client) {
	options := client.Options{Genesis: n.Genesis, DisableDirect: true}
	for _, id := range ids {
		options.URLs = append(options.URLs, n.GetURL(id))
	}
	c := apitest.NewClient(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, c
}

func TestS10ClientAcceptsNoAnswerOfALyingAPI(t *testing.T) {
	t.Parallel()
	var handler atomic.Pointer[http.Handler] // Of validator 0.
	n := apitest.NewNetwork(t, apitest.Options{WrapHandler: func(id protocol.ValidatorID, honest http.Handler) http.Handler {
		if id != 0 {
			return honest
		}
		handler.Store(&honest)
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { (*handler.Load()).ServeHTTP(writer, request) })
	}})
	faulty, err := adversary.New(adversary.Config{Behaviors: []string{"lie-to-clients"}, Genesis: n.Genesis, Keys: new(keys.Validator)})
	require.NoError(t, err)
	n.Do(func(simulation *querytest.Network) {
		faulty.ObserveRoot(simulation.Chain.Updates[len(simulation.Chain.Updates)-1])
	})
	handler.Store(new(faulty.WrapHandler(*handler.Load())))

	ctx, c := newEntryClient(t, n, 0, 1)
	payer, payee := n.GetAccount(0, 0), protocol.Address(n.GetAccount(1, 0).Public())
	readClaimedBalance := func() string {
		response, err := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, n.GetURL(0)).
			GetBalance(ctx, &salvorav1.GetBalanceRequest{Address: payee.String()})
		require.NoError(t, err)
		return response.GetBalance()
	}
	require.Equal(t, "10000000", readClaimedBalance())
	paid, err := c.Pay(ctx, payer, payee, 5)
	require.NoError(t, err)
	require.Equal(t, "10000000", readClaimedBalance())

	_, c = newEntryClient(t, n, 0, 1)
	balance, err := c.GetBalance(ctx, payee, paid.Tokens...)
	require.NoError(t, err)
	require.EqualValues(t, protocol.DevelopmentBalance+5, balance.Amount)

	ctx, c = newEntryClient(t, n, 0)
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err = c.Pay(ctx, payer, payee, 5)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
}

// The flood has a fixed rate and shares its process with the validator, so this test does not run beside the simulations.
func TestFloodingClientIsRefusedAndOthersPay(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the source address 127.0.0.2 exists by default only on Linux")
	}
	var streamCount atomic.Int64
	n := apitest.NewNetwork(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, honest http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			honest.ServeHTTP(writer, request)
			if request.URL.Path == salvorav1connect.LedgerServiceSubmitStreamProcedure {
				streamCount.Add(1)
			}
		})
	}})
	ctx, c := newEntryClient(t, n, 0)
	floodCtx, stopFlood := context.WithCancel(ctx)
	results := make(chan adversary.ClientFloodResult, 1)
	go func() { results <- adversary.FloodAPI(floodCtx, n.Genesis, 0, 200) }()
	// The flood closes no stream in this time, so the validator has.
	require.Eventually(t, func() bool { return streamCount.Load() > 0 }, 20*time.Second, 10*time.Millisecond)
	_, err := c.Pay(ctx, n.GetAccount(0, 0), n.GetAccount(1, 0).Public(), 5)
	stopFlood()
	require.NoError(t, err)
	require.NotZero(t, (<-results).Failed)
}
