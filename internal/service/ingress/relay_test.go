package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// A faulty member fills its own share of the leader's queue, and then forwards a transfer of an honest member in that
// member's name.
func TestForgedOriginCausesNoRefusalAtAMember(t *testing.T) {
	f := newQueueFixture(t)
	member, leader := findFollower(f.Fixture), f.Chain.State.Shards[0].Term.Leader
	faulty := f.GetMembers(0)[slices.IndexFunc(f.GetMembers(0), func(node *querytest.Node) bool { return node != member && node.ID() != leader })].ID()
	member.EditMessage = func(message host.Message) host.Message { // The genuine Forward is slow.
		if message.Kind() == ingress.KindForward {
			return nil
		}
		return message
	}
	first, second := f.NewTransfer(f.Payer, f.Payee, 1), f.NewTransfer(f.Payer, f.Payee, 1)
	stream := f.SubmitTransfers(member, first)
	f.World.RunFor(50 * time.Millisecond)

	f.isBackgroundBlocked = true
	var transfers []*protocol.Transfer
	for _, payer := range slices.DeleteFunc(f.listPayers(f.capacity+2), func(key *protocol.SigningKey) bool { return key.Public() == first.Payer }) {
		transfers = append(transfers, f.NewTransfer(payer, f.Payee, 1))
	}
	f.onReply = func(reply *ingress.Acknowledgement) { f.World.SendMessage(leader, member.ID(), reply) }
	require.NoError(t, f.queue.AddForward(faulty, &ingress.Forward{Origin: member.ID(), Transfers: append(transfers, first)}))
	f.queue.Flush()
	require.Equal(t, ingress.BusyOverloaded, f.refusals[first.Key()])

	f.World.RunFor(50 * time.Millisecond)
	member.EditMessage = nil
	stream.AddTransfers(nil, second)
	stream.RequireStatuses(second, receipt.StatusCommitted)
	stream.RequireStatuses(first, receipt.StatusCommitted)
}

func TestRelayedTransfersDoNotUseTheShareOfTheRelay(t *testing.T) {
	const relay = 1
	f := newQueueFixture(t)
	payers := f.listPayers(ingress.MaxBatchTransfers + 2*f.capacity)
	f.forwardTransfers(payers[1:]...) // From the relay, for validator 0.
	require.NotEmpty(t, f.refusals)
	own := f.NewTransfer(payers[0], f.Payee, 1)
	require.NoError(t, f.queue.AddForward(relay, &ingress.Forward{Origin: relay, Transfers: []*protocol.Transfer{own}}))
	f.queue.Flush()
	require.NotContains(t, f.refusals, own.Key())
}

func TestMembersThatFillInTurnLeaveAnotherItsShareOfHeldTransfers(t *testing.T) {
	f := newQueueFixture(t)
	forwardUnfunded := func(sender protocol.ValidatorID, paymentCount int) *protocol.Transfer {
		transfer := f.NewTransfer(protocol.DeriveDevelopmentKey(1<<40), f.Payee, 1, func(transfer *protocol.Transfer) {
			transfer.Payments = slices.Repeat(transfer.Payments, paymentCount)
		})
		require.NoError(t, f.queue.AddForward(sender, &ingress.Forward{Transfers: []*protocol.Transfer{transfer}}))
		f.queue.Flush()
		return transfer
	}
	for sender := range protocol.ValidatorID(20) {
		for paymentCount := protocol.MaxPayees; paymentCount > 0; {
			if f.refusals[forwardUnfunded(sender, paymentCount).Key()] != ingress.NotBusy {
				paymentCount /= 2
			}
		}
	}
	require.NotContains(t, f.refusals, forwardUnfunded(20, 1).Key())
}

func TestMembersThatFillInTurnLeaveAnotherItsShareOfTheQueue(t *testing.T) {
	f := newQueueFixture(t)
	f.isBackgroundBlocked = true
	template, payerCount := f.NewTransfer(f.Payer, f.Payee, 1), uint64(0)
	isQueued := func(sender protocol.ValidatorID, paymentCount int) bool {
		transfer, waitingCount := new(*template), f.queue.CountWaiting()
		payerCount++
		transfer.Payer, transfer.Payments = protocol.DeriveDevelopmentKey(payerCount).Public(), slices.Repeat(template.Payments, paymentCount)
		require.NoError(t, f.queue.AddForward(sender, &ingress.Forward{Transfers: []*protocol.Transfer{transfer}}))
		return f.queue.CountWaiting() > waitingCount
	}
	for sender := range protocol.ValidatorID(20) {
		for paymentCount := protocol.MaxPayees; paymentCount > 0; {
			if !isQueued(sender, paymentCount) {
				paymentCount /= 2
			}
		}
	}
	require.True(t, isQueued(20, 100))
}
