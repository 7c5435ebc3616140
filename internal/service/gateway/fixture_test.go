package gateway_test

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/gateway"
	"github.com/salvora/salvora/internal/service/ledgerproxy"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const (
	testTimeout = time.Minute
	shardCount  = 2
)

// longRounds raises a client's answer timeout from 1 s to 6 s, for tests of the choice of a validator. An honest one that
// exceeds it ranks no better than a faulty one.
var longRounds = querytest.Options{Round: time.Second}

var errFeedComplete = errors.New("the feed has reached its end cursor")

type fixture struct {
	t            *testing.T
	ctx          context.Context
	network      *apitest.Network
	ledger       *client.Client
	merchant     protocol.Address
	directory    string
	retention    time.Duration
	accounts     []protocol.Address
	peerURLs     []string
	upstreamURLs []string

	// Of the latest gateway.
	url         string
	service     salvorav1connect.GatewayServiceClient
	stopGateway func()
}

func newFixture(t *testing.T, options apitest.Options) *fixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout) // The race detector makes some tests take over half of testTimeout.
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, network: apitest.NewNetwork(t, options), directory: t.TempDir()}
	f.ledger, f.merchant = f.newClient(client.Options{}), f.network.GetAccount(0, 1).Public()
	return f
}

func (f *fixture) newClient(options client.Options) *client.Client {
	options.Genesis = f.network.Genesis
	return apitest.NewClient(f.t, options)
}

func (f *fixture) openListener() (_ net.Listener, url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	return listener, "http://" + listener.Addr().String()
}

func (f *fixture) startGateway() {
	listener, url := f.openListener()
	config := gateway.Config{
		Genesis: f.network.Genesis, DataDirectory: f.directory, Retention: cmp.Or(f.retention, time.Hour), Logger: slog.New(slog.DiscardHandler),
		Accounts: f.accounts, URLs: f.upstreamURLs, PeerURLs: f.peerURLs, LoadGenesisState: func(shard protocol.ShardID) (state *ledger.State, _ error) {
			f.network.Do(func(simulation *querytest.Network) { state = simulation.Shards[shard].Executions[0].State })
			return state, nil
		},
	}
	ctx, cancel := context.WithCancel(f.ctx)
	result := make(chan error)
	go func() { result <- gateway.Run(ctx, config, listener) }()
	f.url, f.service = url, salvorav1connect.NewGatewayServiceClient(http.DefaultClient, url)
	f.stopGateway = sync.OnceFunc(func() {
		cancel()
		require.NoError(f.t, <-result)
	})
	f.t.Cleanup(f.stopGateway)
}

func (f *fixture) newReader(url string) *client.Gateway {
	reader, err := f.ledger.NewGateway(url, testTimeout)
	require.NoError(f.t, err)
	return reader
}

// payMerchant returns the id of a committed payment from an account of shard.
func (f *fixture) payMerchant(shard protocol.ShardID) protocol.TransferID {
	receipt, err := f.ledger.Pay(f.ctx, f.network.GetAccount(shard, 0), f.merchant, 5)
	require.NoError(f.t, err)
	return receipt.Transfer.ID
}

func (f *fixture) getCursor() protocol.FeedCursor {
	cursor, err := f.ledger.GetFeedCursor(f.ctx)
	require.NoError(f.t, err)
	return cursor
}

func (f *fixture) getAccountCursor() protocol.FeedCursor {
	cursor, err := f.ledger.GetAccountCursor(f.ctx, f.merchant)
	require.NoError(f.t, err)
	return cursor
}

// readFeed returns the ids of the merchant's events from cursor to the current heads.
func (f *fixture) readFeed(url string, cursor protocol.FeedCursor) (ids []protocol.TransferID, err error) {
	heads, err := f.ledger.GetHeads(f.ctx)
	require.NoError(f.t, err)
	err = f.newReader(url).WatchPayments(f.ctx, f.merchant, cursor, func(page *client.PaymentPage) error {
		ids = append(ids, listIDs(page)...)
		if account := page.Cursor.GetAccount(); account != nil && account.Coverage.CoversAll(heads.Headers) {
			return errFeedComplete
		}
		return nil
	})
	if errors.Is(err, errFeedComplete) {
		return ids, nil
	}
	return ids, err
}

func (f *fixture) requireFeed(url string, cursor protocol.FeedCursor, expected ...protocol.TransferID) {
	f.t.Helper()
	ids, err := f.readFeed(url, cursor)
	require.NoError(f.t, err)
	require.ElementsMatch(f.t, expected, ids)
}

// readHistory returns the ids of the merchant's events before cursor, and reads one in each page.
func (f *fixture) readHistory(cursor protocol.FeedCursor) (ids []protocol.TransferID, err error) {
	for reader := f.newReader(f.url); cursor != nil; {
		page, err := reader.GetHistory(f.ctx, f.merchant, cursor, 1)
		if err != nil {
			return ids, err
		}
		ids, cursor = append(ids, listIDs(page)...), page.Cursor
	}
	return ids, nil
}

func listIDs(page *client.PaymentPage) (ids []protocol.TransferID) {
	for _, event := range page.Events {
		ids = append(ids, event.Transfer.ID)
	}
	return ids
}

// fetchFirstMessage opens a feed without a verifying client.
func (f *fixture) fetchFirstMessage(request *salvorav1.WatchPaymentsRequest) (*salvorav1.WatchPaymentsResponse, error) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	stream, err := f.service.WatchPayments(ctx, request)
	if err != nil {
		return nil, err
	}
	stream.Receive()
	return stream.Msg(), stream.Err()
}

type messageSource func(*salvorav1.WatchPaymentsRequest) (*salvorav1.WatchPaymentsResponse, error)

// faultyGateway ends each feed after one message.
type faultyGateway struct {
	salvorav1connect.UnimplementedGatewayServiceHandler
	getMessage messageSource
}

func (g faultyGateway) WatchPayments(
	_ context.Context, request *salvorav1.WatchPaymentsRequest, stream *connect.ServerStream[salvorav1.WatchPaymentsResponse],
) error {
	message, err := g.getMessage(request)
	if err != nil {
		return err
	}
	message = proto.CloneOf(message)
	message.Start = &salvorav1.PageStart{Address: request.GetAddress(), Cursor: request.GetCursor()}
	return stream.Send(message)
}

func (f *fixture) startFaultyGateway(getMessage messageSource) (url string) {
	listener, url := f.openListener()
	proxy := api.NewLedgerHandler(ledgerproxy.NewReadProxy(apitest.NewReader(f.t, reader.Options{Genesis: f.network.Genesis}), func(protocol.RootReference) error { return nil }))
	handler := api.NewGatewayMux(faultyGateway{getMessage: getMessage}, proxy)
	f.t.Cleanup(node.ServeHTTP(listener, handler, node.Access{}, slog.New(slog.DiscardHandler), func(err error) { f.t.Error(err) }))
	return url
}
