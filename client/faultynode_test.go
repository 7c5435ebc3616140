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
	status, err := f.newHonestService().GetNetworkStatus(f.ctx, &salvorav1.GetNetworkStatusRequest{})
	require.NoError(t, err)
	overrideUnary(f, salvorav1connect.LedgerServiceGetNetworkStatusProcedure,
		func(context.Context, *salvorav1.GetNetworkStatusRequest) (*salvorav1.GetNetworkStatusResponse, error) {
			return status, nil
		})
	f.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Epoch >= 2 })
	time.Sleep(shortMaxAge)
	for _, ids := range [][]protocol.ValidatorID{{0, 1, 2}, {1, 0, 2}, {1, 2, 0}} { // In one order, the first read goes to validator 0.
		state, err := f.newShortAgeClient(ids...).AwaitEpochState(f.ctx, func(*client.EpochState) (bool, error) { return true, nil })
		require.NoError(t, err)
		require.NotZero(t, state.Epoch, "entry nodes %v", ids)
	}
}

func TestEpochStatesShareOneDownloadOfTheTransitions(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Epoch >= 1 })
	var restartCount atomic.Int64
	overrideUnary(f, salvorav1connect.LedgerServiceGetEpochTransitionsProcedure,
		func(ctx context.Context, request *salvorav1.GetEpochTransitionsRequest) (*salvorav1.GetEpochTransitionsResponse, error) {
			response, err := f.newHonestService().GetEpochTransitions(ctx, request)
			if err == nil && request.GetFromEpoch() == 0 {
				restartCount.Add(1)
			}
			return response, err
		})
	var initialCount int64
	stateCount := 0
	_, err := f.newEntryClient(0).AwaitEpochState(f.ctx, func(*client.EpochState) (bool, error) {
		if stateCount++; stateCount == 1 {
			initialCount = restartCount.Load()
		}
		return stateCount == 3, nil
	})
	require.NoError(t, err)
	require.Equal(t, initialCount, restartCount.Load())
}

func TestBlockDownloadLeavesAFrozenNode(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	old, err := f.newHonestService().GetFinalBlocks(f.ctx, &salvorav1.GetFinalBlocksRequest{FromHeight: 1})
	require.NoError(t, err)
	overrideUnary(f, salvorav1connect.LedgerServiceGetFinalBlocksProcedure,
		func(context.Context, *salvorav1.GetFinalBlocksRequest) (*salvorav1.GetFinalBlocksResponse, error) {
			return old, nil
		})
	paid, err := f.newEntryClient(1).Pay(f.ctx, f.payer, f.payee.Public(), 1)
	require.NoError(t, err)
	time.Sleep(shortMaxAge)
	blocks, err := f.newShortAgeClient(0, 1).GetFinalBlocks(f.ctx, 0, paid.Height)
	require.NoError(t, err)
	require.NotEmpty(t, blocks)
}

func TestBlockDownloadLeavesASilentNodeBeforeItsBulkTimeout(t *testing.T) {
	const bulkTimeout = 8 * time.Second
	f := newFixture(t, querytest.Options{})
	f.overrides.Store(salvorav1connect.LedgerServiceGetFinalBlocksProcedure, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		<-request.Context().Done()
	}))
	_, err := f.newEntryClient(0, 1).GetFinalBlocks(f.newTimeout(bulkTimeout), 0, 1)
	require.NoError(t, err)
}

func TestArchiveReadNeedsMostNodesToDenyASegment(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	var refusalCount atomic.Int64
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	overrideUnary(f, salvorav1connect.ArchiveServiceGetSegmentProcedure,
		func(context.Context, *salvorav1.GetSegmentRequest) (*salvorav1.GetSegmentResponse, error) {
			if refusalCount.Add(1) > 4 {
				cancel()
			}
			return nil, connect.NewError(connect.CodeNotFound, errors.New("pruned"))
		})
	f.StopServer(1)
	_, err := f.newEntryClient(0, 1).GetSegment(ctx, protocol.SegmentQuery{Height: 1})
	require.ErrorIs(t, err, context.Canceled)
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
	t.Run("before the first page", func(t *testing.T) { requireReconnectAfter404(t, 1) })
	t.Run("after the first page", func(t *testing.T) { requireReconnectAfter404(t, 2) })
}

// requireReconnectAfter404 answers 404 to call failedCallNumber of WatchPayments, and to each GetHistory.
func requireReconnectAfter404(t *testing.T, failedCallNumber int64) {
	t.Helper()
	f := newFixture(t, querytest.Options{})
	const procedure = salvorav1connect.GatewayServiceWatchPaymentsProcedure
	feed := connect.NewServerStreamHandlerSimple(procedure,
		func(_ context.Context, request *salvorav1.WatchPaymentsRequest, stream *connect.ServerStream[salvorav1.WatchPaymentsResponse]) error {
			start := &salvorav1.PageStart{Address: request.GetAddress(), Cursor: request.GetCursor()}
			return stream.Send(&salvorav1.WatchPaymentsResponse{Start: start, Cursor: request.GetCursor()})
		})
	var callCount atomic.Int64
	f.overrides.Store(procedure, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if callCount.Add(1) == failedCallNumber {
			http.NotFound(writer, request)
		} else {
			feed.ServeHTTP(writer, request)
		}
	}))
	f.overrides.Store(salvorav1connect.GatewayServiceGetHistoryProcedure, http.NotFoundHandler())
	gateway, err := f.newEntryClient(0).NewGateway(f.GetURL(0), time.Minute)
	require.NoError(t, err)
	errReconnected := errors.New("reconnected")
	unfunded := protocol.DeriveDevelopmentKey(1 << 40).Public() // Its empty feed is complete.
	err = gateway.WatchPayments(f.ctx, unfunded, protocol.NewGenesisCursor(2), func(*client.PaymentPage) error {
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
