package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

const (
	pricedFee    protocol.Amount = 2
	accountPrice protocol.Amount = 1000
)

func newPricedNetwork() *ledgertest.Network {
	n := ledgertest.NewNetwork(2, 2, pricedFee)
	n.Genesis.Parameters.AccountPrice = accountPrice
	n.BindGenesis()
	return n
}

func TestSmallPaymentToANewPayeeCostsTheAccountPriceOnce(t *testing.T) {
	for payeeShard := range protocol.ShardID(2) {
		n := newPricedNetwork()
		payer, payments := n.Accounts[0][0], newPayments(n, payeeShard, 2, accountPrice-1)
		small, large := payments[0], protocol.Payment{Payee: payments[1].Payee, Amount: accountPrice}
		first := n.BuildBlock(0, n.NewBatch(payer, large), n.NewBatch(payer, small, small), n.NewBatch(payer, small))
		require.Equal(t, []uint32{1}, first.Block.Body.AccountCharges)
		require.NoError(t, verifyBlock(n.States[0], n.Root, first.Block))
		forged := *first.Block
		forged.Body.AccountCharges = []uint32{0}
		forged.Header.PayloadRoot, forged.Header.PayloadSize = forged.Body.ComputeHashAndSize()
		require.ErrorContains(t, verifyBlock(n.States[0], n.Root, &forged), "account charges")

		n.FinalizeBlock(first)
		second := n.CommitBlock(0, n.NewBatch(n.Accounts[0][1], small))
		require.Empty(t, second.Block.Body.AccountCharges)
		n.CommitBlock(1)
		require.Equal(t, accountPrice+5*pricedFee, second.Block.Header.Fees)
		requireBalance(t, n, small.Payee, 4*small.Amount)
		requireBalance(t, n, payer.Address, protocol.DevelopmentBalance-large.Amount-3*small.Amount-accountPrice-4*pricedFee)
	}
}

func TestDebitLeavesTheAccountPrice(t *testing.T) {
	n := newPricedNetwork()
	payer, payee := n.Accounts[0][0], n.Accounts[0][1].Address
	spendable := protocol.DevelopmentBalance - accountPrice
	execution := n.CommitBlock(0,
		n.NewTransfer(payer, payee, spendable-pricedFee+1),
		n.NewTransfer(payer, payee, spendable-3*pricedFee-accountPrice),
		n.NewTransfer(payer, newAddress(1), 1), // Lacks one unit for its new payee.
		n.NewTransfer(payer, payee, accountPrice-pricedFee),
	)
	rejected, committed := protocol.ResultInsufficientFunds, protocol.ResultCommitted
	require.Equal(t, []protocol.Result{rejected, committed, rejected, committed}, execution.Block.Body.Results)
	require.Zero(t, execution.State.CountRecords(protocol.TablePayees))
	requireBalance(t, n, payer.Address, accountPrice)
	requireInadmissible(t, n, n.NewTransfer(payer, payee, 1), ledger.ErrFeeNotCovered)
}

// stagePayment stages in shard 0 a payment from shard 1, and returns the source's block, which is not yet final.
func stagePayment(t *testing.T, n *ledgertest.Network, payee protocol.Address, amount protocol.Amount) *ledger.Execution {
	source := n.BuildBlock(1, n.NewTransfer(n.Accounts[1][0], payee, amount))
	delivery, _ := source.State.GetDelivery(0, 0, 1)
	staged := &protocol.StagedDelivery{Delivery: *delivery, Term: source.Block.Header.Term, OutboxRoot: source.Block.Header.OutboxRoot}
	execution, _ := n.States[0].Build(n.Root, ledger.Draft{Staged: []*protocol.StagedDelivery{staged}})
	require.Len(t, execution.Block.Body.Staged, 1)
	n.FinalizeBlock(execution)
	return source
}

func TestS23DefersOnlyATransferWhoseWholeCostStagedCreditsCover(t *testing.T) {
	const credit = 10
	n := newPricedNetwork()
	payer, payee := n.Accounts[0][0], n.Accounts[0][1].Address
	stagePayment(t, n, payer.Address, credit)
	maxAmount := initialBalance + credit - accountPrice - pricedFee
	requireInadmissible(t, n, n.NewTransfer(payer, payee, maxAmount), ledger.ErrCreditUndecided)
	sweep := n.NewTransfer(payer, payee, maxAmount+1)
	require.NoError(t, n.States[0].CheckAdmission(n.Root, sweep))
	require.Equal(t, []protocol.Result{protocol.ResultInsufficientFunds}, n.BuildBlock(0, sweep).Block.Body.Results)
}

func TestS23StagedFirstCreditDefersTheAccountPrice(t *testing.T) {
	for _, isRecorded := range []bool{true, false} {
		n := newPricedNetwork()
		payment := newPayments(n, 0, 1, 1)[0]
		source, transfer := stagePayment(t, n, payment.Payee, accountPrice), n.NewBatch(n.Accounts[0][0], payment)
		requireInadmissible(t, n, transfer, ledger.ErrCreditUndecided)
		if !isRecorded {
			source = n.BuildBlock(1)
		}
		n.FinalizeBlock(source)
		body := n.BuildBlock(0, transfer).Block.Body
		require.Equal(t, []protocol.Result{protocol.ResultCommitted}, body.Results)
		require.Equal(t, isRecorded, len(body.AccountCharges) == 0)
	}
}

func TestS23CreditOfAStalledCommitteeDelaysNoFundedPayment(t *testing.T) {
	n := newPricedNetwork()
	payment := newPayments(n, 0, 1, 1)[0]
	stagePayment(t, n, payment.Payee, accountPrice)
	transfer := n.NewBatch(n.Accounts[0][0], payment)
	for range 5 * time.Second / ledgertest.RootInterval {
		n.CommitBlock(0)
	}
	knownbug.Expect(t, "merchant-1", func(t testing.TB) { require.NoError(t, n.States[0].CheckAdmission(n.Root, transfer)) })
}
