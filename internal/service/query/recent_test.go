package query_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestBulkResendGetsOutcomePathsOrFewStateProofs(t *testing.T) {
	runOnBothNodes(t, func(t *testing.T, f *fixture, node *querytest.Node) {
		transfers := make([]*protocol.Transfer, 1200)
		for index := range transfers {
			transfers[index] = f.NewTransfer(f.payer, f.payee, 1)
			require.NoError(t, f.Shards[0].QueueTransfer(transfers[index]))
		}
		resendAfter := func(roundCount int) map[string]int {
			f.RunRounds(roundCount)
			stream, counts := f.submitTransfers(node), make(map[string]int)
			for batch := range slices.Chunk(transfers, query.MaxBatchTransfers) {
				stream.addTransfers(nil, batch...)
			}
			f.waitUntil(func() bool { return len(stream.events) == len(transfers) })
			for _, events := range stream.events {
				if event := events[0]; event.Status == receipt.StatusCommitted && event.Proof.State != nil {
					counts["state proof"]++
				} else {
					counts[event.Status.String()]++
				}
			}
			return counts
		}
		require.Equal(t, map[string]int{"committed": len(transfers)}, resendAfter(20))
		counts := resendAfter(50)
		require.InDelta(t, 1000, counts["state proof"], 20)
		require.Equal(t, len(transfers), counts["state proof"]+counts["busy"])
	})
}
