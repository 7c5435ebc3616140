package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// fillTable lets each size class of three requesters take half of the free capacity in turn, with requests that wait.
func fillTable(f *querytest.Fixture, watch func(requesterIndex int, after []protocol.Token, transfer *protocol.Transfer)) {
	fullCount := 128
	for paymentCount := protocol.MaxPayees; paymentCount > 0; paymentCount /= 2 {
		for requesterIndex := range 3 {
			for _, tokenCount := range append(slices.Repeat([]int{1024}, fullCount), 512, 256, 128, 64, 32, 16, 8, 4, 2, 1, 0, 0) {
				transfer := f.NewTransfer(f.Payer, f.Payee, 1, func(transfer *protocol.Transfer) {
					transfer.Payments = slices.Repeat(transfer.Payments, paymentCount)
				})
				watch(requesterIndex, slices.Repeat([]protocol.Token{{Position: 1 << 40}}, tokenCount), transfer)
				f.World.RunFor(time.Millisecond)
			}
			fullCount /= 2
		}
	}
	f.RunRounds(1)
}

func requirePaymentSettles(f *querytest.Fixture, node *querytest.Node) {
	f.T.Helper()
	transfer := f.NewTransfer(f.Payer, f.Payee, 1)
	f.SubmitTransfers(node, transfer).RequireSettled(transfer)
}

func TestPeersThatFillInTurnBlockNoPayment(t *testing.T) {
	querytest.RunOnBothNodes(t, func(_ *testing.T, f *querytest.Fixture, node *querytest.Node) {
		fillTable(f, func(requesterIndex int, after []protocol.Token, transfer *protocol.Transfer) {
			submit := &ingress.Submit{Timeout: query.MaxTimeout, Transfers: []*protocol.Transfer{transfer}}
			submit.WatchOnly, submit.After = true, after
			for _, member := range f.GetMembers(0) {
				f.GetMembers(1)[1+requesterIndex].Loop.Send(submit, member.ID())
			}
		})
		requirePaymentSettles(f, node)
	})
}

func TestClientsThatFillInTurnBlockNoPayment(t *testing.T) {
	querytest.RunOnBothNodes(t, func(_ *testing.T, f *querytest.Fixture, node *querytest.Node) {
		fillTable(f, func(requesterIndex int, after []protocol.Token, transfer *protocol.Transfer) {
			f.OpenStream(node, ingress.StreamOptions{WatchOnly: true, Client: query.ClientID(1 + requesterIndex)}).AddTransfers(after, transfer)
		})
		requirePaymentSettles(f, node)
	})
}

func TestWaitingCopiesOfATransferCannotBlockItsSubmission(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	transfer := f.NewTransfer(f.Payer, f.Payee, 1)
	for range 300 {
		f.OpenStream(f.Member, ingress.StreamOptions{Client: query.ClientID(1)}).AddTransfers([]protocol.Token{{Position: 1 << 40}}, transfer)
	}
	f.SubmitTransfers(f.Member, transfer).RequireSettled(transfer)
}
