package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

func TestS8InadmissibleTransferChangesNothing(t *testing.T) {
	n := ledgertest.NewNetwork(3, 1, initialBalance/2)
	n.Root.Busy[2] = true
	now := n.Root.Timestamp
	tests := []struct {
		name     string
		alter    func(*protocol.Transfer)
		expected error
	}{
		{"wrong network", func(x *protocol.Transfer) { x.Network[0]++ }, protocol.ErrWrongNetwork},
		{"no payments", func(x *protocol.Transfer) { x.Payments = nil }, protocol.ErrNoPayments},
		{"zero amount", func(x *protocol.Transfer) { x.Payments[1].Amount = 0 }, protocol.ErrZeroAmount},
		{"total overflows", func(x *protocol.Transfer) { x.Payments[1].Amount = protocol.MaxAmount }, protocol.ErrAmountOverflow},
		{"expired", func(x *protocol.Transfer) { x.AnchorTime = protocol.GetAnchorTime(now - 1) }, ledger.ErrExpired},
		{"anchor ahead", func(x *protocol.Transfer) { x.AnchorTime = now + 1 }, ledger.ErrAnchorAhead},
		{"charge above the limit", func(x *protocol.Transfer) { x.MaxCharge = 0 }, ledger.ErrChargeTooHigh},
		{"unknown payer", func(x *protocol.Transfer) { x.Payer = newPayments(n, 0, 1, 1)[0].Payee }, ledger.ErrUnknownPayer},
		{"payer of another shard", func(x *protocol.Transfer) { x.Payer = n.Accounts[1][0].Address }, ledger.ErrUnknownPayer},
		{"fee not covered", func(x *protocol.Transfer) { x.Payments = newPayments(n, 1, 3, 1) }, ledger.ErrFeeNotCovered},
		{"busy destination", func(x *protocol.Transfer) { x.Payments[1].Payee = n.Accounts[2][0].Address }, ledger.ErrDestinationBusy},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			transfer := n.NewBatch(n.Accounts[0][0], newPayments(n, 1, 2, 1)...)
			for _, transfer.AnchorTime = range []protocol.Timestamp{protocol.GetAnchorTime(now), now} {
				require.NoError(t, n.States[0].CheckAdmission(n.Root, transfer))
			}
			test.alter(transfer)
			requireInadmissible(t, n, transfer, test.expected)
		})
	}
}

func TestOverflowingFeeIsNotCovered(t *testing.T) {
	n := ledgertest.NewNetwork(1, 1, 1<<63)
	requireInadmissible(t, n, n.NewBatch(n.Accounts[0][0], newPayments(n, 0, 2, 1)...), ledger.ErrFeeNotCovered)
}

func TestBatchIsAtomicAndRejectionPaysFee(t *testing.T) {
	const fee = 10
	n := ledgertest.NewNetwork(2, 2, fee)
	payer, local, remote := n.Accounts[0][0], n.Accounts[0][1].Address, n.Accounts[1][0].Address
	newBatch := func(total protocol.Amount) *protocol.Transfer {
		return n.NewBatch(payer, protocol.Payment{Payee: local, Amount: 1}, protocol.Payment{Payee: remote, Amount: total - 1})
	}
	rejected, committed := newBatch(initialBalance-2*fee+1), newBatch(initialBalance-4*fee)
	execution := n.CommitBlock(0, rejected, committed)
	require.Equal(t, []protocol.Outcome{
		{Key: rejected.Key(), BodyHash: rejected.BodyHash(), Timestamp: execution.Block.Header.Timestamp, AnchorTime: rejected.AnchorTime, DebitIndex: 1, Result: protocol.ResultInsufficientFunds},
		{Key: committed.Key(), BodyHash: committed.BodyHash(), Timestamp: execution.Block.Header.Timestamp, AnchorTime: committed.AnchorTime, DebitIndex: 2, DestinationMask: 0b10},
	}, execution.Outcomes)
	header := execution.State.Header()
	require.NoError(t, execution.OutcomeTree.Prove(1).Verify(execution.Outcomes[1].Hash(), header.OutcomeRoot))
	require.EqualValues(t, 4*fee, header.Fees)
	requireBalance(t, n, payer.Address, 0)
	requireBalance(t, n, local, initialBalance+1)
}

func TestOnlyLocalCreditIsSpendableInSameBlock(t *testing.T) {
	n := ledgertest.NewNetwork(2, 1, 0)
	payer := n.Accounts[0][0]
	for shard, expected := range []error{nil, ledger.ErrUnknownPayer} {
		payee := ledgertest.Account{Key: payer.Key, Address: newPayments(n, protocol.ShardID(shard), 1, 1)[0].Payee}
		transfers := []*protocol.Transfer{n.NewTransfer(payer, payee.Address, 5), n.NewTransfer(payee, payer.Address, 5)}
		execution, exclusions := n.States[0].Build(n.Root, ledger.Draft{Transfers: transfers})
		if expected == nil {
			require.Equal(t, []protocol.Result{protocol.ResultCommitted, protocol.ResultCommitted}, listResults(execution.Block.Body))
		} else {
			require.ErrorIs(t, exclusions[0].Err, expected)
		}
	}
}

func TestParallelSendsBounceEachDeliveredOneAppliesOnce(t *testing.T) {
	const sentCount, deliveredCount = 10_000, 9_000
	n := ledgertest.NewNetwork(2, 1, 0)
	transfers := make([]*protocol.Transfer, sentCount)
	for _, index := range rand.New(rand.NewPCG(3, 4)).Perm(sentCount) {
		transfers[index] = newTransferBetween(n, 0, 1, 7)
	}
	for arrivals := range slices.Chunk(slices.Concat(transfers[:500], transfers[:deliveredCount], transfers[:3000]), 2000) {
		execution, exclusions := n.States[0].Build(n.Root, ledger.Draft{Transfers: arrivals})
		for _, exclusion := range exclusions {
			require.ErrorIs(t, exclusion.Err, ledger.ErrDuplicate)
		}
		require.LessOrEqual(t, execution.Block.Header.Sent[1], n.States[0].Header().Sent[1]+1, "credits are netted per payee (S8)")
		n.FinalizeBlock(execution)
	}
	n.CommitBlock(1)
	requireBalance(t, n, n.Accounts[0][0].Address, initialBalance-7*deliveredCount)
	requireBalance(t, n, n.Accounts[1][0].Address, initialBalance+7*deliveredCount)
}
