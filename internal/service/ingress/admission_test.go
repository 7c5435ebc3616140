package ingress_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestLaggingMemberDoesNotRefuseTheSpendOfASettledCredit(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	account, frozenHeight := f.GetAccount(0, 100), f.Chain.State.Height
	f.Member.IsRootFrozen = true
	credit := f.NewTransfer(f.Payer, account, 9)
	f.SubmitTransfers(f.GetMembers(0)[1], credit).RequireSettled(credit)

	spend := f.NewTransfer(account, f.Payer, 9)
	stream := f.SubmitTransfers(f.Member, spend)
	f.RunRounds(1)
	f.Member.IsRootFrozen = false
	for _, update := range f.Chain.Updates[frozenHeight+1:] {
		f.Member.Service.ObserveRoot(update)
	}
	stream.RequireSettled(spend)
}

func TestUnknownPayerIsRefusedWithoutBeingPending(t *testing.T) {
	querytest.RunOnBothNodes(t, func(_ *testing.T, f *querytest.Fixture, node *querytest.Node) {
		transfer := f.NewTransfer(f.GetAccount(0, 100), f.Payee, 1)
		f.OpenStream(node, ingress.StreamOptions{ReportPending: true}).AddTransfers(nil, transfer).RequireStatuses(transfer, receipt.StatusRefused)
	})
}

func TestS7BodyThatOutlivesTheOtherOutcomeIsRefusedAndCostsNothing(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		first := f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(time.Second))
		f.SubmitTransfers(node, first).RequireSettled(first)
		f.WaitUntil(func() bool { return f.Chain.State.Timestamp > first.GetValidUntil().Add(2*time.Second) })
		second := f.NewTransfer(f.Payer, f.Payee, 2, func(transfer *protocol.Transfer) {
			transfer.ID, transfer.AnchorTime = first.ID, first.AnchorTime.Add(ledger.ReplayGraceTime)
		})
		require.Contains(t, f.SubmitTransfers(node, second).RequireStatuses(second, receipt.StatusRefused).Reason, "already have an outcome")
		f.SubmitTransfers(node, first).RequireSettled(first)
		f.RequireBalance(node, f.Payer, protocol.DevelopmentBalance-1)
	})
}
