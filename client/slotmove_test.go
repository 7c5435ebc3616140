package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestClientFollowsAMovedAccount(t *testing.T) {
	f := newFixture(t, querytest.Options{MovesSlots: true})
	f.Do(func(simulation *querytest.Network) { f.payer = simulation.StartMove() })
	c, other := f.newClient(client.Options{}), f.newClient(client.Options{})
	require.Zero(t, c.GetShard(f.payer.Public()))
	debit, err := c.Pay(f.ctx, f.payer, f.payee.Public(), 5)
	require.NoError(t, err)
	require.EqualValues(t, 1, debit.Shard)
	require.EqualValues(t, 1, c.GetShard(f.payer.Public()))

	// The other client has no proof about the moved slot, and must still be able to spend its own credit (S11).
	_, err = other.SubmitAndWait(f.ctx, f.NewTransfer(f.GetAccount(0, 0), f.payer, 100), client.StatusCommitted)
	require.NoError(t, err)
	spent, err := other.Pay(f.ctx, f.payer, f.payee.Public(), initialBalance+95)
	require.NoError(t, err)
	f.requireBalance(f.newClient(client.Options{}), f.payer, 0, spent.Tokens...)
}

func TestS11ShardThatStallsDuringAMoveStaysReadable(t *testing.T) {
	n := newOrderNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound, MovesSlots: true}, Age: prunedAge,
		RunPast: func(simulation *querytest.Network) {
			simulation.StartMove()
			simulation.Shards[0].IsFrozen = true
			simulation.RunRounds(20)
		},
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	payer := n.newClient()
	paid, err := payer.Pay(ctx, n.payee, n.payee.Public(), 5)
	require.NoError(t, err)
	for _, c := range []*client.Client{payer, n.newClient()} {
		balance, err := c.GetBalance(ctx, n.payer.Public(), paid.Tokens...)
		require.NoError(t, err)
		require.Less(t, balance.SlotVersion, paid.Tokens[0].SlotVersion)
		require.GreaterOrEqual(t, balance.RootHeight, paid.Tokens[0].RootHeight)
	}
	service := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, n.Genesis.Validators[0].APIURL)
	_, err = service.GetBalance(ctx, &salvorav1.GetBalanceRequest{Address: protocol.Address(n.payer.Public()).String(), After: []string{paid.Tokens[0].String()}})
	require.NoError(t, err)
}
