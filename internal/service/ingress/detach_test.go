package ingress_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query/querytest"
)

func TestPendingTransferOfADepartedClientSurvivesRefusals(t *testing.T) {
	for _, reason := range []ingress.BusyReason{ingress.BusyOverloaded, ingress.BusyDestination} {
		querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
			f.Shards[0].Refusal = reason
			transfer := f.NewTransfer(f.Payer, f.Payee, 1)
			stream := f.OpenStream(node, ingress.StreamOptions{ReportPending: true}).AddTransfers(nil, transfer)
			stream.Detach()
			f.RunRounds(20)
			require.Equal(t, receipt.StatusPending, stream.GetStatuses(transfer)[0])
			f.RequireBalance(node, f.Payer, initialBalance)

			f.Shards[0].Refusal = ingress.NotBusy
			f.RunRounds(24)
			f.RequireBalance(node, f.Payer, initialBalance-1)
		})
	}
}

func TestWatchEndsWhenItsClientLeaves(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		f.OpenStream(node, ingress.StreamOptions{WatchOnly: true}).AddTransfers(nil, f.NewTransfer(f.Payer, f.Payee, 1)).Detach()
		f.RunRounds(1)
		require.Zero(t, node.Ingress.CountEntries())
	})
}
