package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const testBond = initialBalance * 3 / 5

func newBondedNetwork() *ledgertest.Network {
	n := ledgertest.NewNetwork(2, protocol.MaxBlockDeposits+1, 1)
	n.Genesis.Parameters.Bond = testBond
	n.BindGenesis()
	return n
}

func TestS13DepositMovesTheBondToTheTreasury(t *testing.T) {
	n, bondAddress := newBondedNetwork(), protocol.GetBondAddress()
	for shard := range protocol.ShardID(2) {
		payer := n.Accounts[shard][0]
		parent := n.States[shard]
		execution := n.BuildBlock(shard, n.NewTransfer(payer, bondAddress, testBond), n.NewTransfer(payer, bondAddress, testBond))
		block := execution.Block
		require.NoError(t, verifyBlock(parent, n.Root, codec.Clone(block)))
		require.Equal(t, []protocol.Result{protocol.ResultCommitted, protocol.ResultInsufficientFunds}, listResults(block.Body))
		require.Equal(t, protocol.TreasuryFlow{Depositors: []protocol.Address{payer.Address}, Deposited: testBond}, block.Header.Treasury)
		require.Equal(t, []protocol.Position{0, 0}, block.Header.Sent)

		altered := codec.Clone(block)
		altered.Header.Treasury.Depositors[0] = n.Accounts[shard][1].Address
		require.ErrorContains(t, verifyBlock(parent, n.Root, altered), "treasury flow")
		n.FinalizeBlock(execution)
		requireBalance(t, n, payer.Address, initialBalance-testBond-2)
		requireBalance(t, n, bondAddress, 0)
	}
}

func TestS27RefusedDepositEntersNoBlock(t *testing.T) {
	n := newBondedNetwork()
	deposit := n.NewTransfer(n.Accounts[0][0], protocol.GetBondAddress(), testBond)
	n.Root.RefusesDeposits = true
	requireInadmissible(t, n, deposit, ledger.ErrDestinationBusy)
}

func TestS13MistakenDepositCostsNothing(t *testing.T) {
	n, bondAddress := newBondedNetwork(), protocol.GetBondAddress()
	payer, half := n.Accounts[0][0], protocol.Payment{Payee: bondAddress, Amount: testBond / 2}
	requireInadmissible(t, n, n.NewTransfer(payer, bondAddress, testBond-1), ledger.ErrInvalidDeposit)
	requireInadmissible(t, n, n.NewTransfer(payer, bondAddress, testBond+1), ledger.ErrInvalidDeposit)
	requireInadmissible(t, n, n.NewBatch(payer, half, half), ledger.ErrInvalidDeposit)

	var deposits []*protocol.Transfer
	for _, account := range n.Accounts[0] {
		deposits = append(deposits, n.NewTransfer(account, bondAddress, testBond))
	}
	_, exclusions := n.States[0].Build(n.Root, ledger.Draft{Transfers: deposits})
	require.Len(t, exclusions, 1)
	require.ErrorIs(t, exclusions[0].Err, ledger.ErrBlockFull)
}

func TestS9BlockAppliesExactlyTheQueuedPayouts(t *testing.T) {
	n := newBondedNetwork()
	payouts := newPayments(n, 0, protocol.MaxBlockPayouts+1, 7)
	n.Root.Payouts = map[protocol.ShardID][]protocol.Payment{0: payouts}
	for name, claimed := range map[string][]protocol.Payment{"withheld": nil, "skipped": payouts[1:], "inflated": newPayments(n, 0, len(payouts), 8)} {
		falseView := *n.Root
		falseView.Payouts = map[protocol.ShardID][]protocol.Payment{0: claimed}
		execution, _ := n.States[0].Build(&falseView, ledger.Draft{})
		require.ErrorContains(t, verifyBlock(n.States[0], n.Root, execution.Block), "payouts", name)
	}
	for _, expectedCount := range []int{protocol.MaxBlockPayouts, 1, 0} {
		execution := n.BuildBlock(0)
		require.Len(t, execution.Block.Body.Payouts, expectedCount)
		require.NoError(t, verifyBlock(n.States[0], n.Root, codec.Clone(execution.Block)))
		n.FinalizeBlock(execution)
	}
	for _, payout := range payouts {
		requireBalance(t, n, payout.Payee, 7)
	}
}

func TestDepositIgnoresTheShardAndSlotOfTheBondAddress(t *testing.T) {
	n, bondAddress := newBondedNetwork(), protocol.GetBondAddress()
	bondShard := n.Root.Slots.GetOwner(bondAddress)
	payerShard := 1 - bondShard
	n.Root.Busy = map[protocol.ShardID]bool{bondShard: true}
	n.Root.Slots.Moves = []protocol.SlotMove{{Source: bondShard, Destination: payerShard, Slots: []protocol.Slot{bondAddress.Slot()}, FreezeHeight: 1}}
	deposit := n.NewTransfer(n.Accounts[payerShard][0], bondAddress, testBond)
	require.NoError(t, n.States[payerShard].CheckAdmission(n.Root, deposit))
	block := n.BuildBlock(payerShard, deposit).Block
	require.EqualValues(t, testBond, block.Header.Treasury.Deposited)
	require.NoError(t, verifyBlock(n.States[payerShard], n.Root, block))
}
