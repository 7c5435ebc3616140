package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/codec"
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
		require.Equal(t, []uint32{1}, listChargedTransfers(first.Block.Body))
		require.NoError(t, verifyBlock(n.States[0], n.Root, first.Block))
		forged := *first.Block
		debits := forged.Body.Debits
		debits[0].AccountPrice, debits[1].AccountPrice = debits[1].AccountPrice, debits[0].AccountPrice
		forged.Header.PayloadRoot, forged.Header.PayloadSize = forged.Body.ComputeHashAndSize()
		require.ErrorContains(t, verifyBlock(n.States[0], n.Root, &forged), "debits[0]")

		n.FinalizeBlock(first)
		second := n.CommitBlock(0, n.NewBatch(n.Accounts[0][1], small))
		require.Empty(t, listChargedTransfers(second.Block.Body))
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
	require.Equal(t, []protocol.Result{rejected, committed, rejected, committed}, listResults(execution.Block.Body))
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
	require.Equal(t, []protocol.Result{protocol.ResultInsufficientFunds}, listResults(n.BuildBlock(0, sweep).Block.Body))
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
		require.Equal(t, []protocol.Result{protocol.ResultCommitted}, listResults(body))
		require.Equal(t, isRecorded, len(listChargedTransfers(body)) == 0)
	}
}

// buildDeferral returns the block after parent that records transfers as deferred.
func buildDeferral(t *testing.T, n *ledgertest.Network, parent *ledger.State, transfers ...*protocol.Transfer) *ledger.Execution {
	execution, _ := parent.Build(n.Root, ledger.Draft{Deferred: transfers})
	require.NoError(t, verifyBlock(parent, n.Root, codec.Clone(execution.Block)))
	return execution
}

// finalizeDeferral commits a block that records transfers as deferred, and one that shows it to be final.
func finalizeDeferral(t *testing.T, n *ledgertest.Network, transfers ...*protocol.Transfer) {
	for range 2 {
		requireInadmissible(t, n, transfers[0], ledger.ErrCreditUndecided)
		n.FinalizeBlock(buildDeferral(t, n, n.States[0], transfers...))
	}
}

func TestS23CreditOfAStalledCommitteeDelaysNoFundedPayment(t *testing.T) {
	n := newPricedNetwork()
	payment := newPayments(n, 0, 1, 1)[0]
	source, transfer := stagePayment(t, n, payment.Payee, accountPrice), n.NewBatch(n.Accounts[0][0], payment)
	finalizeDeferral(t, n, transfer)
	n.States[0] = importChunks(t, n.Config, n.States[0].Header(), encodeChunks(n.States[0]))
	require.NoError(t, n.States[0].CheckAdmission(n.Root, transfer))
	execution := n.BuildBlock(0, transfer)
	require.NoError(t, verifyBlock(n.States[0], n.Root, execution.Block))
	require.Equal(t, []uint32{0}, listChargedTransfers(execution.Block.Body))
	require.Nil(t, execution.Block.Body.Deferrals)
	n.FinalizeBlock(execution)
	n.FinalizeBlock(source)
	n.CommitBlock(0)
	requireBalance(t, n, payment.Payee, accountPrice+payment.Amount)
}

// The credit has settled before the transfer is sent. The leader lags or cheats, and builds on the root block before.
func TestS23LeaderOnAnOldRootBlockCannotChargeForASettledPayee(t *testing.T) {
	n := newPricedNetwork()
	payment := newPayments(n, 0, 1, 1)[0]
	source, transfer := stagePayment(t, n, payment.Payee, accountPrice), n.NewBatch(n.Accounts[0][0], payment)
	guessed := *transfer
	guessed.Signature = [64]byte{}
	finalizeDeferral(t, n, &guessed, n.NewBatch(n.Accounts[0][1], payment))
	requireInadmissible(t, n, transfer, ledger.ErrPriceUndecided)

	first := buildDeferral(t, n, n.States[0], transfer)
	second := buildDeferral(t, n, first.State, transfer)
	_, err := second.State.Execute(appendTransfer(buildDeferral(t, n, second.State).Block, transfer))
	require.ErrorIs(t, err, ledger.ErrPriceUndecided)
	second.Block.Body.Deferrals = &protocol.DeferralUpdate{FinalHeight: first.Block.Header.Height}
	require.ErrorContains(t, first.State.Validate(n.Root, second.Block), "final height of deferrals")

	n.FinalizeBlock(source)
	n.FinalizeBlock(first)
	n.FinalizeBlock(buildDeferral(t, n, n.States[0]))
	require.Empty(t, listChargedTransfers(n.CommitBlock(0, transfer).Block.Body))
}

func TestS23FinalDeferralAllowsNoRejection(t *testing.T) {
	n := newPricedNetwork()
	payer, payment := n.Accounts[0][0], newPayments(n, 0, 1, 1)[0]
	n.CommitBlock(0, n.NewTransfer(payer, n.Accounts[0][1].Address, initialBalance-2*accountPrice))
	source, transfer := stagePayment(t, n, payment.Payee, accountPrice), n.NewBatch(payer, payment)
	finalizeDeferral(t, n, transfer)
	requireInadmissible(t, n, transfer, ledger.ErrCreditUndecided)
	n.FinalizeBlock(source)
	require.Equal(t, []protocol.Result{protocol.ResultCommitted}, listResults(n.CommitBlock(0, transfer).Block.Body))
}

func TestS23DeferralTableIsBoundedAndAuthenticated(t *testing.T) {
	n := newPricedNetwork()
	payment := newPayments(n, 0, 1, 1)[0]
	stagePayment(t, n, payment.Payee, accountPrice)
	oldest := n.NewBatch(n.Accounts[0][0], payment)
	finalizeDeferral(t, n, oldest)
	chunk := n.States[0].EncodeChunk(n.States[0].ChunkCount() - len(n.States))
	for offset := range chunk {
		chunk[offset] ^= 1
		_, err := ledger.DecodeChunk(n.States[0].Header(), chunk)
		require.ErrorIs(t, err, ledger.ErrInvalidChunk, "offset %d", offset)
		chunk[offset] ^= 1
	}
	for range 32 {
		require.NoError(t, n.States[0].CheckAdmission(n.Root, oldest))
		var transfers []*protocol.Transfer
		for range protocol.MaxBlockDeferrals + 1 {
			transfers = append(transfers, n.NewBatch(n.Accounts[0][1], payment))
		}
		n.FinalizeBlock(buildDeferral(t, n, n.States[0], transfers...))
	}
	finalizeDeferral(t, n, oldest) // Its entry was evicted.
	require.NoError(t, n.States[0].CheckAdmission(n.Root, oldest))
}
