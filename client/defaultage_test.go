package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// replayAnswer makes validator 0 repeat its current answer to request.
func replayAnswer[Request, Response any](f *fixture, procedure string, call func(context.Context, *Request) (*Response, error), request *Request) {
	old, err := call(f.ctx, request)
	require.NoError(f.t, err)
	overrideUnary(f, procedure, func(context.Context, *Request) (*Response, error) { return old, nil })
}

func TestClientWithTheDefaultMaxAgeLeavesANodeThatReplaysItsAnswers(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.requireBalance(f.newEntryClient(1), f.payer, initialBalance)
	honest := f.newHonestService()
	replayAnswer(f, salvorav1connect.LedgerServiceGetHeadsProcedure, honest.GetHeads, &salvorav1.GetHeadsRequest{})
	replayAnswer(f, salvorav1connect.LedgerServiceGetNetworkStatusProcedure, honest.GetNetworkStatus, &salvorav1.GetNetworkStatusRequest{})
	replayAnswer(f, salvorav1connect.LedgerServiceGetFinalBlocksProcedure, honest.GetFinalBlocks, &salvorav1.GetFinalBlocksRequest{FromHeight: 1})
	replayAnswer(f, salvorav1connect.LedgerServiceGetBalanceProcedure, honest.GetBalance, &salvorav1.GetBalanceRequest{Address: protocol.Address(f.payee.Public()).String()})
	staleTime := time.Now().Add(client.DefaultMaxAge + time.Second)
	paid, err := f.newEntryClient(1).Pay(f.ctx, f.payer, f.payee.Public(), 1)
	require.NoError(t, err)
	time.Sleep(time.Until(staleTime))

	blocks, err := f.newEntryClient(0, 1).GetFinalBlocks(f.ctx, 0, paid.Height)
	require.NoError(t, err)
	require.NotEmpty(t, blocks)
	f.requireBalance(f.newEntryClient(0, 1), f.payee, initialBalance+1)

	f.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Epoch >= 2 })
	for _, ids := range [][]protocol.ValidatorID{{0, 1, 2}, {1, 0, 2}, {1, 2, 0}} {
		state, err := f.newEntryClient(ids...).AwaitEpochState(f.ctx, func(*client.EpochState) (bool, error) { return true, nil })
		require.NoError(t, err)
		require.NotZero(t, state.Epoch, "entry nodes %v", ids)
	}
}
