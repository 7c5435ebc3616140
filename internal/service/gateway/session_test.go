package gateway_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func (f *fixture) setShardFrozen(shard protocol.ShardID, isFrozen bool) {
	f.network.Do(func(simulation *querytest.Network) { simulation.Shards[shard].IsFrozen = isFrozen })
}

func TestS11BalanceReflectsACreditOfTheHistory(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	transfer := f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 1), 5)
	f.network.Do(func(simulation *querytest.Network) {
		simulation.Shards[0].IsFrozen = true // The credit is committed, but cannot settle.
		require.NoError(t, simulation.Shards[1].QueueTransfer(transfer))
	})
	_, err := f.newClient(client.Options{}).AwaitOutcome(f.ctx, transfer)
	require.NoError(t, err)
	page, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, f.getCursor(), 10)
	require.NoError(t, err)
	require.Equal(t, []protocol.TransferID{transfer.ID}, listIDs(page))

	ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
	defer cancel()
	_, err = f.ledger.GetBalance(ctx, f.merchant)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	f.setShardFrozen(0, false)
	balance, err := f.ledger.GetBalance(f.ctx, f.merchant)
	require.NoError(t, err)
	require.EqualValues(t, protocol.DevelopmentBalance+5, balance.Amount)
}

func TestHistoryAndNewFeedWorkWhileACommitteeServesNoBlock(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: faults.wrapHandler})
	faults.isShardUnavailable[1].Store(true)
	f.payMerchant(1)
	f.setShardFrozen(1, true)
	f.startGateway()
	f.payMerchant(0) // The next block is later than the head of shard 1.
	cursor := f.getCursor()
	paid := f.payMerchant(0)
	page, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, f.getCursor(), 1)
	require.NoError(t, err)
	require.Equal(t, []protocol.TransferID{paid}, listIDs(page))
	f.requireFeed(f.url, cursor, paid)
}

func TestUnreadDashboardResponseDoesNotDelayTheStop(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.url+"/lookup.js", nil)
	require.NoError(t, err)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	defer context.AfterFunc(f.ctx, func() {
		t.Error("the gateway has not stopped")
		transport.CloseIdleConnections()
		_ = response.Body.Close()
	})()
	f.stopGateway()
}
