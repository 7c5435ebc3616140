package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestS17AuditEqualsTheSupplyAtEveryRootHeightOfAMove(t *testing.T) {
	longtest.SkipIfShort(t)
	const accountCount = 64
	for lateShard, name := range []string{"source applies the change last", "destination applies the change last"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := querytest.Options{AccountCount: accountCount, MovesSlots: true, Round: time.Second}
			ctx, network, ledgerClient := startNetwork(t, apitest.Options{Options: options})
			accounts, err := NewAccountIndex(ctx, accountCount)
			require.NoError(t, err)
			var audited []*client.Heads
			// The simulation then waits for the wall clock, so its nodes keep these states.
			network.Do(func(simulation *querytest.Network) {
				simulation.StartMove()
				for round := range 6 {
					root := simulation.Chain.State
					audited = append(audited, &client.Heads{RootHeight: root.Height, Headers: []*protocol.ShardHeader{root.GetHead(0), root.GetHead(1)}})
					simulation.Shards[lateShard].IsFrozen = round == 2
					simulation.RunRounds(1)
				}
			})
			var hasCopy []bool
			for _, heads := range audited {
				report, err := RunAt(ctx, ledgerClient, network.Genesis, accounts, heads)
				require.NoError(t, err)
				require.NoError(t, report.CheckSupply())
				require.EqualValues(t, accountCount, report.AccountCount)
				require.Equal(t, slices.Repeat([]protocol.Amount{protocol.DevelopmentBalance}, accountCount), report.Balances)
				hasCopy = append(hasCopy, report.CopiedAccountCount > 0)
			}
			require.Equal(t, []bool{true, true, true, lateShard == 0, false, false}, hasCopy)
		})
	}
}
