package ingress_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestBulkResendGetsOutcomePathsOrFewStateProofs(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		transfers := make([]*protocol.Transfer, 1200)
		for index := range transfers {
			transfers[index] = f.NewTransfer(f.Payer, f.Payee, 1)
			require.NoError(t, f.Shards[0].QueueTransfer(transfers[index]))
		}
		resendAfter := func(roundCount int) map[string]int {
			f.RunRounds(roundCount)
			stream, counts := f.SubmitTransfers(node), make(map[string]int)
			for batch := range slices.Chunk(transfers, ingress.MaxBatchTransfers) {
				stream.AddTransfers(nil, batch...)
			}
			f.WaitUntil(func() bool { return len(stream.Events) == len(transfers) })
			for _, events := range stream.Events {
				if event := events[0]; event.Status == receipt.StatusCommitted && event.Proof.State != nil {
					counts["state proof"]++
				} else {
					counts[event.Status.String()]++
				}
			}
			return counts
		}
		require.Equal(t, map[string]int{"committed": len(transfers)}, resendAfter(20))
		// The limit is that of one member.
		candidates := schedule.SelectCandidates(f.Chain.State, f.Chain.State.Shards[0].Term.Committee)
		for _, member := range f.GetMembers(0) {
			member.IsUnsynced = member != node && member.ID() != candidates[0]
		}
		f.RunRounds(50)
		startTime, counts := f.World.Elapsed(), resendAfter(0)
		require.GreaterOrEqual(t, counts["state proof"], 1000)
		require.Less(t, counts["state proof"], min(1002+int(250*(f.World.Elapsed()-startTime).Seconds()), len(transfers)))
		require.Equal(t, len(transfers), counts["state proof"]+counts["busy"])
	})
}
