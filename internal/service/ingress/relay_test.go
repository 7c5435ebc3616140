package ingress_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// A faulty member fills its own share of the leader's queue, and then forwards a transfer of an honest member in that
// member's name.
func TestForgedOriginCausesNoRefusalAtAMember(t *testing.T) {
	longtest.SkipIfShort(t)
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
	longtest.SkipIfShort(t)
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
	forwardUnfunded := func(sender protocol.ValidatorID, transferCount, paymentCount int) (transfer *protocol.Transfer) {
		for range transferCount {
			transfer = f.NewTransfer(protocol.DeriveDevelopmentKey(1<<40), f.Payee, 1, func(transfer *protocol.Transfer) {
				transfer.Payments = slices.Repeat(transfer.Payments, paymentCount)
			})
			require.NoError(t, f.queue.AddForward(sender, &ingress.Forward{Transfers: []*protocol.Transfer{transfer}}))
		}
		require.Empty(t, f.buildBlock(protocol.MaxBlockPayments))
		return transfer
	}
	for sender := range protocol.ValidatorID(20) {
		forwardUnfunded(sender, 32, protocol.MaxPayees)
	}
	require.NotEmpty(t, f.refusals)
	require.NotContains(t, f.refusals, forwardUnfunded(20, 1, 100).Key())
}

func TestMembersThatFillInTurnLeaveAnotherItsShareOfTheQueue(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newQueueFixture(t)
	template, payerCount := f.NewTransfer(f.Payer, f.Payee, 1), uint64(0)
	forwardFromNewPayers := func(sender protocol.ValidatorID, transferCount, paymentCount int) (transfer *protocol.Transfer) {
		for range transferCount {
			transfer, payerCount = new(*template), payerCount+1
			transfer.Payments = slices.Repeat(template.Payments, paymentCount)
			binary.BigEndian.PutUint64(transfer.Payer[:], payerCount)
			require.NoError(t, f.queue.AddForward(sender, &ingress.Forward{Transfers: []*protocol.Transfer{transfer}}))
		}
		f.queue.Flush()
		return transfer
	}
	for sender := range protocol.ValidatorID(20) {
		forwardFromNewPayers(sender, 1200, protocol.MaxPayees)
		require.Contains(t, f.refusals, forwardFromNewPayers(sender, 2*f.capacity, 1).Key())
	}
	require.NotContains(t, f.refusals, forwardFromNewPayers(20, 1, 100).Key())
}
