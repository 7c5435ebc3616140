package client_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const (
	initialBalance = protocol.DevelopmentBalance
	shortMaxAge    = 2 * time.Second
)

// fixture is a running network with a payer in shard 0 and a payee in shard 1.
type fixture struct {
	*apitest.Network
	t            *testing.T
	ctx          context.Context
	payer, payee *protocol.SigningKey

	overrides     sync.Map // From procedure to the http.Handler that replaces it at validator 0.
	streamedNodes sync.Map // The validators that have received a SubmitBatch call.
	chunkNodes    sync.Map // Those that have received a GetStateChunk call.

	requestGate sync.WaitGroup // Each request without an override waits for it.
}

func newFixture(t *testing.T, options querytest.Options) *fixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx}
	f.Network = apitest.NewNetwork(t, apitest.Options{Options: options, WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.LedgerServiceSubmitBatchProcedure {
				f.streamedNodes.Store(id, true)
			}
			if request.URL.Path == salvorav1connect.LedgerServiceGetStateChunkProcedure {
				f.chunkNodes.Store(id, true)
			}
			if override, found := f.overrides.Load(request.URL.Path); found && id == 0 {
				override.(http.Handler).ServeHTTP(writer, request)
			} else {
				f.requestGate.Wait()
				next.ServeHTTP(writer, request)
			}
		})
	}})
	f.payer, f.payee = f.GetAccount(0, 0), f.GetAccount(1, 0)
	return f
}

func (f *fixture) newClient(options client.Options) *client.Client {
	options.Genesis = f.Genesis
	return apitest.NewClient(f.t, options)
}

// newEntryClient returns a client that uses only the given validators, in that order.
func (f *fixture) newEntryClient(ids ...protocol.ValidatorID) *client.Client {
	return f.newEntryClientWith(client.Options{}, ids)
}

// newShortAgeClient is newEntryClient with a MaxAge of shortMaxAge.
func (f *fixture) newShortAgeClient(ids ...protocol.ValidatorID) *client.Client {
	return f.newEntryClientWith(client.Options{MaxAge: shortMaxAge}, ids)
}

func (f *fixture) newEntryClientWith(options client.Options, ids []protocol.ValidatorID) *client.Client {
	options.DisableDirect = true
	for _, id := range ids {
		options.URLs = append(options.URLs, f.GetURL(id))
	}
	return f.newClient(options)
}

func (f *fixture) newHonestService() salvorav1connect.LedgerServiceClient {
	return salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.GetURL(1))
}

func (f *fixture) newTimeout(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	f.t.Cleanup(cancel)
	return ctx
}

func (f *fixture) requireBalance(c *client.Client, key *protocol.SigningKey, expected protocol.Amount, after ...protocol.Token) client.Balance {
	f.t.Helper()
	balance, err := c.GetBalance(f.ctx, key.Public(), after...)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, balance.Amount)
	return balance
}

func (f *fixture) waitUntil(condition func(*querytest.Network) bool) {
	f.t.Helper()
	require.Eventually(f.t, func() (holds bool) {
		f.Do(func(simulation *querytest.Network) { holds = condition(simulation) })
		return holds
	}, time.Minute, 10*time.Millisecond)
}

func overrideUnary[Request, Response any](f *fixture, procedure string, answer func(context.Context, *Request) (*Response, error)) {
	f.overrides.Store(procedure, connect.NewUnaryHandlerSimple(procedure, answer))
}

// overrideStream makes validator 0 answer each batch with response, or not at all if it is nil.
func (f *fixture) overrideStream(response *salvorav1.SubmitStreamResponse) {
	const procedure = salvorav1connect.LedgerServiceSubmitBatchProcedure
	f.overrides.Store(procedure, connect.NewServerStreamHandlerSimple(procedure,
		func(_ context.Context, _ *salvorav1.SubmitStreamRequest, stream *connect.ServerStream[salvorav1.SubmitStreamResponse]) error {
			if response == nil {
				return nil
			}
			return stream.Send(response)
		}))
}
