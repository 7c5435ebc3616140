package audit

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func startNetwork(t *testing.T, options apitest.Options) (context.Context, *apitest.Network, *client.Client) {
	network := apitest.NewNetwork(t, options)
	ledgerClient := apitest.NewClient(t, client.Options{Genesis: network.Genesis})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, network, ledgerClient
}

func TestS9CreditCountsOnceBeforeAndAfterItIsApplied(t *testing.T) {
	const accountCount = 5000 // Several chunks in each shard.
	ctx, network, ledgerClient := startNetwork(t, apitest.Options{Options: querytest.Options{AccountCount: accountCount}})
	accounts, err := NewAccountIndex(ctx, accountCount)
	require.NoError(t, err)
	transfer := network.NewTransfer(network.GetAccount(0, 0), network.GetAccount(1, 0), 25)
	expected := slices.Repeat([]protocol.Amount{protocol.DevelopmentBalance}, accountCount)
	expected[slices.Index(accounts.addresses, transfer.Payer)] -= 25
	expected[slices.Index(accounts.addresses, transfer.Payments[0].Payee)] += 25

	for _, phase := range []struct {
		status           client.Status
		pendingCreditSum protocol.Amount
	}{{client.StatusCommitted, 25}, {client.StatusSettled, 0}} {
		network.Do(func(simulation *querytest.Network) {
			simulation.Shards[1].IsFrozen = phase.status == client.StatusCommitted
			require.NoError(t, simulation.Shards[0].QueueTransfer(transfer))
		})
		_, err := ledgerClient.SubmitAndWait(ctx, transfer, phase.status)
		require.NoError(t, err)
		report, err := Run(ctx, ledgerClient, network.Genesis, accounts)
		require.NoError(t, err)
		require.NoError(t, report.CheckSupply())
		require.Equal(t, phase.pendingCreditSum, report.PendingCreditSum)
		require.EqualValues(t, accountCount, report.AccountCount)
		require.Equal(t, expected, report.Balances)
	}
}

func TestAuditRestartsAfterItsStateIsPruned(t *testing.T) {
	var headsCount, chunkCount atomic.Int32
	ctx, network, ledgerClient := startNetwork(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/GetHeads") {
				headsCount.Add(1)
			}
			if strings.HasSuffix(request.URL.Path, "/GetStateChunk") && chunkCount.Add(1) > 1 && headsCount.Load() == 1 {
				_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeNotFound, client.ErrPruned))
				return
			}
			next.ServeHTTP(writer, request)
		})
	}})
	report, err := Run(ctx, ledgerClient, network.Genesis, nil)
	require.NoError(t, err)
	require.NoError(t, report.CheckSupply())
	require.Greater(t, headsCount.Load(), int32(1))
}

func TestWrongSumsAreReported(t *testing.T) {
	sums := newAccumulator(&client.Heads{Headers: []*protocol.ShardHeader{{Fees: 3}}}, &protocol.Genesis{Supply: 100, Parameters: protocol.Parameters{ShardCount: 1}}, nil)
	sums.addBalance(&sums.shards[0], protocol.AccountKey{1}, 98)
	report, err := sums.finishReport()
	require.NoError(t, err)
	require.ErrorContains(t, report.CheckSupply(), "sum to 101, expected the supply of 100")

	sums.addBalance(&sums.shards[0], protocol.AccountKey{2}, protocol.MaxAmount) // A balance of -1, which wraps the sum to the supply.
	_, err = sums.finishReport()
	require.ErrorIs(t, err, protocol.ErrAmountOverflow)
}

func TestTextNamesTheTreasuryInTheSum(t *testing.T) {
	var text strings.Builder
	require.NoError(t, (&Report{AccountCount: 2, BalanceSum: 100, Treasury: 30}).WriteText(&text))
	require.Contains(t, text.String(), "2 accounts and the treasury (30) hold 100")
}
