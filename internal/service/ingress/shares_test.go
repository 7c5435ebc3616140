package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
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
	longtest.SkipIfShort(t)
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
	longtest.SkipIfShort(t)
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

func TestInvalidSignaturesOfOneClientBlockNoPayment(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	forgeries := make([]*protocol.Transfer, ingress.MaxBatchTransfers)
	for index := range forgeries {
		forgeries[index] = f.NewTransfer(f.Payer, f.Payee, 1)
		forgeries[index].Payments[0].Amount++
	}
	for range 4 {
		stream := f.OpenStream(f.NonMember, ingress.StreamOptions{Client: 1}).AddTransfers(nil, forgeries...)
		f.RunRounds(1)
		requirePaymentSettles(f, f.NonMember)
		stream.RequireStatuses(forgeries[len(forgeries)-1], receipt.StatusInvalid)
	}
}

func TestSmallRequestsGetNoMoreStateProofs(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	stream, startTime := f.OpenStream(f.Member, ingress.StreamOptions{Client: 1}), f.World.Elapsed()
	transfers := make([]*protocol.Transfer, 1500)
	for index := range transfers {
		transfers[index] = f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(-time.Minute))
	}
	for batch := range slices.Chunk(transfers, 7) {
		stream.AddTransfers(nil, batch...)
	}
	f.WaitUntil(func() bool { return len(stream.Events) == len(transfers) })
	maxProofCount := 1001 + int(250*(f.World.Elapsed()-startTime).Seconds())
	f.SubmitTransfers(f.Member, transfers[:100]...).RequireStatuses(transfers[99], receipt.StatusExpired)
	proven := slices.DeleteFunc(transfers, func(transfer *protocol.Transfer) bool { return stream.GetStatuses(transfer)[0] == receipt.StatusBusy })
	require.LessOrEqual(t, len(proven), maxProofCount)
}
