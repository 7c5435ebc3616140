package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestNewClientLeavesANodeThatReplaysAnOldEpoch(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.requireBalance(f.newEntryClient(1), f.payer, initialBalance)
	old, err := f.newHonestService().GetHeads(f.ctx, &salvorav1.GetHeadsRequest{})
	require.NoError(t, err)
	overrideUnary(f, salvorav1connect.LedgerServiceGetHeadsProcedure,
		func(context.Context, *salvorav1.GetHeadsRequest) (*salvorav1.GetHeadsResponse, error) {
			return old, nil
		})
	f.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Epoch >= 2 })
	state, err := f.newEntryClient(1, 0, 2).AwaitEpochState(f.ctx, func(*client.EpochState) (bool, error) { return true, nil })
	require.NoError(t, err)
	require.Positive(t, state.Epoch)
}

func TestOneNodeCannotEndAReadAsPruned(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	var callCount atomic.Int64
	overrideUnary(f, salvorav1connect.LedgerServiceGetBalanceProcedure,
		func(ctx context.Context, request *salvorav1.GetBalanceRequest) (*salvorav1.GetBalanceResponse, error) {
			if callCount.Add(1) <= 5 {
				return nil, connect.NewError(connect.CodeNotFound, errors.New("pruned"))
			}
			return f.newHonestService().GetBalance(ctx, request)
		})
	f.requireBalance(f.newEntryClient(0), f.payer, initialBalance)
}

func TestPasswordIsSentButNotInErrors(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	f.overrides.Store(salvorav1connect.LedgerServiceGetBalanceProcedure, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, password, _ := request.BasicAuth(); password == "secret" {
			cancel()
		}
		writer.WriteHeader(http.StatusBadGateway)
	}))
	url := strings.Replace(f.GetURL(0), "://", "://shop:secret@", 1)
	_, err := f.newClient(client.Options{URLs: []string{url}, DisableDirect: true}).GetBalance(ctx, f.payer.Public())
	require.ErrorIs(t, err, context.Canceled)
	require.NotContains(t, err.Error(), "secret")
}

func TestFeedReconnectsAfterAProxyAnswers404(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	const procedure = salvorav1connect.GatewayServiceWatchPaymentsProcedure
	feed := connect.NewServerStreamHandlerSimple(procedure,
		func(_ context.Context, request *salvorav1.WatchPaymentsRequest, stream *connect.ServerStream[salvorav1.WatchPaymentsResponse]) error {
			return stream.Send(&salvorav1.WatchPaymentsResponse{Cursor: request.GetCursor()})
		})
	var callCount atomic.Int64
	f.overrides.Store(procedure, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if callCount.Add(1) == 2 {
			http.NotFound(writer, request)
		} else {
			feed.ServeHTTP(writer, request)
		}
	}))
	gateway, err := f.newEntryClient(0).NewGateway(f.GetURL(0), time.Minute)
	require.NoError(t, err)
	errReconnected := errors.New("reconnected")
	err = gateway.WatchPayments(f.ctx, f.payee.Public(), protocol.NewGenesisCursor(2), func(*client.PaymentPage) error {
		if callCount.Load() > 2 {
			return errReconnected
		}
		return nil
	})
	require.ErrorIs(t, err, errReconnected)
}

func TestChangedTransferIsNeverExpired(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	c, reference := f.newEntryClient(0), []byte("order 1")
	transfer, err := c.NewTransfer(f.payer, reference, protocol.Payment{Payee: f.payee.Public(), Amount: 1})
	require.NoError(t, err)
	clear(reference)
	require.NoError(t, transfer.VerifySignature())
	clear(transfer.Reference)
	_, err = c.AwaitOutcome(f.ctx, transfer)
	require.ErrorIs(t, err, protocol.ErrInvalidSignature)
}
