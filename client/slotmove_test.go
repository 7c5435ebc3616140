package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/query/querytest"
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
