package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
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

func TestPendingTransferSurvivesEviction(t *testing.T) {
	querytest.RunOnBothNodes(t, func(_ *testing.T, f *querytest.Fixture, node *querytest.Node) {
		f.Shards[0].Refusal = ingress.BusyOverloaded
		// The leader would refuse the transfer before it is pending.
		leader := f.Chain.State.Shards[0].Term.Leader
		f.World.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			if node != f.Member && packet.From == node.ID() && packet.To == leader {
				return hosttest.BlockedLink()
			}
			return hosttest.DefaultLink()
		})
		// The client that holds the most also has a pending transfer, as a gateway or a proxy may.
		after := slices.Repeat([]protocol.Token{{Position: 1 << 40}}, receipt.MaxTokens)
		watchTransfers := func(client query.ClientID, count int) {
			for range count {
				f.OpenStream(node, ingress.StreamOptions{WatchOnly: true, Client: client}).AddTransfers(after, f.NewTransfer(f.Payer, f.Payee, 1))
			}
		}
		watchTransfers(0, 127)
		transfer := f.NewTransfer(f.Payer, f.Payee, 1)
		stream := f.OpenStream(node, ingress.StreamOptions{ReportPending: true}).AddTransfers(nil, transfer)
		stream.Detach()
		stream.RequireStatuses(transfer, receipt.StatusPending)
		for client := range query.ClientID(4) {
			watchTransfers(1+client, 64)
		}
		f.Shards[0].Refusal = ingress.NotBusy
		f.WaitUntil(func() bool { return slices.Contains(stream.GetStatuses(transfer), receipt.StatusSettled) })
	})
}

func TestPendingTransferSurvivesASlotMoveAndRefusals(t *testing.T) {
	for entryShard := range protocol.ShardID(2) {
		f := querytest.NewFixture(t, querytest.Options{MovesSlots: true})
		f.Shards[0].Refusal, f.Shards[1].Refusal = ingress.BusyOverloaded, ingress.BusyOverloaded
		transfer := f.NewTransfer(f.StartMove(), f.Payee, 1)
		stream := f.OpenStream(f.GetMembers(entryShard)[0], ingress.StreamOptions{ReportPending: true}).AddTransfers(nil, transfer)
		stream.Detach()
		// Other transfers keep the members of the new owner refusing for their leader.
		for range 200 {
			for _, member := range f.GetMembers(1) {
				f.SubmitTransfers(member, f.NewTransfer(f.Payee, f.Payer, 1))
			}
			f.World.RunFor(20 * time.Millisecond)
		}
		require.EqualValues(t, 1, f.Chain.State.Slots.GetOwner(transfer.Payer))
		f.Shards[1].Refusal = ingress.NotBusy
		f.RunRounds(40)
		require.Contains(t, stream.GetStatuses(transfer), receipt.StatusSettled)
		require.Zero(t, f.GetMembers(entryShard)[0].Ingress.CountGuarantees())
	}
}

func TestCopiesOfOtherClientsDropNoPendingTransfer(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	f.Shards[0].Refusal = ingress.BusyOverloaded
	transfer, after := f.NewTransfer(f.Payer, f.Payee, 1), []protocol.Token{{Position: 1 << 40}}
	addCopies := func(firstClient query.ClientID) {
		for client := range query.ClientID(300) {
			f.OpenStream(f.Member, ingress.StreamOptions{Client: firstClient + client}).AddTransfers(after, transfer)
		}
	}
	addCopies(1000)
	stream := f.OpenStream(f.Member, ingress.StreamOptions{ReportPending: true}).AddTransfers(nil, transfer)
	stream.Detach()
	stream.RequireStatuses(transfer, receipt.StatusPending)
	addCopies(2000)
	f.Shards[0].Refusal = ingress.NotBusy
	stream.RequireStatuses(transfer, receipt.StatusPending, receipt.StatusCommitted, receipt.StatusSettled)
}

// A routing node waits longer for a result the older a request is. A refused transfer gets no result to wait for.
func TestPendingTransferIsResentSoonAfterLastingRefusals(t *testing.T) {
	for roundCount := 60; roundCount <= 92; roundCount += 8 {
		querytest.RunOnBothNodes(t, func(_ *testing.T, f *querytest.Fixture, node *querytest.Node) {
			f.Shards[0].Refusal = ingress.BusyOverloaded
			transfer := f.NewTransfer(f.Payer, f.Payee, 1)
			stream := f.OpenStream(node, ingress.StreamOptions{ReportPending: true}).AddTransfers(nil, transfer)
			stream.Detach()
			submitCount := 0
			f.World.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
				if packet.Kind == new(ingress.Submit).Kind() {
					submitCount++
				}
				return hosttest.DefaultLink()
			})
			f.RunRounds(roundCount)
			require.LessOrEqual(f.T, submitCount, 1+roundCount/4, "at most one resend every four rounds")

			f.Shards[0].Refusal = ingress.NotBusy
			f.RunRounds(8)
			require.Contains(f.T, stream.GetStatuses(transfer), receipt.StatusCommitted, "after %d rounds of refusals", roundCount)
		})
	}
}
