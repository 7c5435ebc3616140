package ingress_test

import (
	"testing"

	"github.com/salvora/salvora/internal/service/query/querytest"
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
