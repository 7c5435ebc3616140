package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/statement"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestStatementWaitsOnlyForTheCreditsOfItsPeriod(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), f.payMerchant(1))
	f.network.Do(func(simulation *querytest.Network) { simulation.Shards[1].IsWithheld = true })
	unsettled := f.executeInOneBlock(1, client.StatusCommitted, f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 1), 7))[0]
	page, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, f.getCursor(), 1)
	require.NoError(t, err)
	require.Equal(t, []protocol.TransferID{unsettled}, listIDs(page))

	request := statement.Request{
		Genesis: f.network.Genesis, Ledger: f.ledger, Gateway: f.newReader(f.url), Address: f.merchant, Start: protocol.NewGenesisCursor(shardCount),
		To: page.Events[0].Timestamp, Timeout: 5 * time.Second,
	}
	proved, err := statement.Read(f.ctx, request)
	require.NoError(t, err)
	require.Len(t, proved.Entries, 1)
	require.EqualValues(t, protocol.DevelopmentBalance+5, proved.Closing.Int64())

	request.To++
	_, err = statement.Read(f.ctx, request)
	require.ErrorContains(t, err, "credits from shard 1, which may belong to the period, have not settled")
}
