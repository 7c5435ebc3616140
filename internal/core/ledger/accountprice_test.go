package ledger_test

import (
	"slices"
	"testing"
	"time"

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
		requireInadmissible(t, n, transfer, ledger.ErrPayeeUnproved)
		if !isRecorded {
			source = n.BuildBlock(1)
		}
		n.FinalizeBlock(source)
		body := n.BuildBlock(0, transfer).Block.Body
		require.Equal(t, []protocol.Result{protocol.ResultCommitted}, listResults(body))
		require.Equal(t, isRecorded, len(listChargedTransfers(body)) == 0)
	}
}

func TestS23CreditOfAStalledCommitteeDelaysNoFundedPayment(t *testing.T) {
	n := newPricedNetwork()
	payment := newPayments(n, 0, 1, 1)[0]
	source := stagePayment(t, n, payment.Payee, accountPrice)
	transfer := n.AttachWitness(n.NewBatch(n.Accounts[0][0], payment))
	n.States[0] = importChunks(t, n.Config, n.States[0].Header(), encodeChunks(n.States[0]))
	require.NoError(t, n.States[0].CheckAdmission(n.Root, transfer))
	execution := n.BuildBlock(0, transfer)
	require.NoError(t, verifyBlock(n.States[0], n.Root, codec.Clone(execution.Block)))
	require.Equal(t, []uint32{0}, listChargedTransfers(execution.Block.Body))
	n.FinalizeBlock(execution)
	n.FinalizeBlock(source)
	n.CommitBlock(0)
	requireBalance(t, n, payment.Payee, accountPrice+payment.Amount)
}

// newAnchoredBatch returns a transfer whose anchor is the time of the newest root block.
func newAnchoredBatch(n *ledgertest.Network, payer ledgertest.Account, maxCharge protocol.Amount, payments ...protocol.Payment) *protocol.Transfer {
	transfer := n.NewBatch(payer, payments...)
	transfer.AnchorTime, transfer.MaxCharge = n.Root.Timestamp, maxCharge
	transfer.Sign(payer.Key)
	return transfer
}

// The payee's first credit has settled at the transfer's anchor. The leader lags or cheats, and builds on the root block
// before, or uses a proof from there.
func TestS23LeaderOnAnOldRootBlockCannotChargeForASettledPayee(t *testing.T) {
	for payerShard := range protocol.ShardID(2) {
		n := newPricedNetwork()
		payer, payment := n.Accounts[payerShard][1], newPayments(n, 0, 1, 1)[0]
		source := stagePayment(t, n, payment.Payee, accountPrice)
		oldRoot, absence := *n.Root, n.AttachWitness(n.NewBatch(payer, payment)).Witness.GetProofs()[0]
		oldRoot.Headers = slices.Clone(oldRoot.Headers)
		n.FinalizeBlock(source)
		transfer, parent := newAnchoredBatch(n, payer, protocol.MaxAmount, payment), n.States[payerShard]
		for view, expected := range map[ledger.RootView]error{&oldRoot: ledger.ErrAnchorAhead, n.Root: ledger.ErrUnusableWitness} {
			empty, exclusions := parent.Build(view, ledger.Draft{Transfers: []*protocol.Transfer{transfer.WithWitness(absence)}})
			require.ErrorIs(t, exclusions[0].Err, expected)
			require.ErrorIs(t, verifyBlock(parent, view, appendTransfer(empty.Block, transfer.WithWitness(absence))), ledger.ErrUnusableWitness)
		}
		n.CommitBlock(0)
		require.Empty(t, listChargedTransfers(n.CommitBlock(payerShard, transfer).Block.Body))
	}
}

func TestS23ProofOfAbsenceAllowsNoRejectionThatAStagedCreditWouldPrevent(t *testing.T) {
	n := newPricedNetwork()
	payer, payment := n.Accounts[0][0], newPayments(n, 0, 1, 1)[0]
	n.CommitBlock(0, n.NewTransfer(payer, n.Accounts[0][1].Address, initialBalance-2*accountPrice))
	source := stagePayment(t, n, payment.Payee, accountPrice)
	transfer := n.AttachWitness(n.NewBatch(payer, payment))
	requireInadmissible(t, n, transfer, ledger.ErrCreditUndecided)
	n.FinalizeBlock(source)
	require.Equal(t, []protocol.Result{protocol.ResultCommitted}, listResults(n.CommitBlock(0, transfer).Block.Body))
}

func TestS23ExistingPayeeOfAnotherShardCostsOneProofAndNoAccountPrice(t *testing.T) {
	n := newPricedNetwork()
	payment := protocol.Payment{Payee: n.Accounts[1][0].Address, Amount: 5}
	first := newAnchoredBatch(n, n.Accounts[0][0], pricedFee, payment)
	requireInadmissible(t, n, first, ledger.ErrPayeeUnproved)
	execution := n.BuildBlock(0, first)
	require.NoError(t, verifyBlock(n.States[0], n.Root, codec.Clone(execution.Block)))
	n.FinalizeBlock(execution)
	n.States[0] = importChunks(t, n.Config, n.States[0].Header(), encodeChunks(n.States[0]))
	second := n.CommitBlock(0, newAnchoredBatch(n, n.Accounts[0][1], pricedFee, payment))
	require.Nil(t, second.Block.Body.WitnessHash)
	require.Equal(t, 2*pricedFee, second.Block.Header.Fees)
}

func TestS23NewPayeeAboveMaxChargeIsNotAdmitted(t *testing.T) {
	for payeeShard := range protocol.ShardID(2) {
		n := newPricedNetwork()
		n.CommitBlock(0)
		payments := append(newPayments(n, payeeShard, 2, 5), protocol.Payment{Payee: n.Accounts[1][0].Address, Amount: 5})
		transfer := n.AttachWitness(newAnchoredBatch(n, n.Accounts[0][0], 2005, payments...))
		requireInadmissible(t, n, transfer, ledger.ErrChargeTooHigh)
		require.ErrorContains(t, n.States[0].CheckAdmission(n.Root, transfer),
			"max_charge is 2005, expected at least 2006: 6 in fees and 2000 for the new account of "+payments[0].Payee.String()+" and 1 more")
		require.EqualValues(t, 2006, n.CommitBlock(0, newAnchoredBatch(n, n.Accounts[0][0], 2006, payments...)).Block.Header.Fees)
	}
}

// A false presence would create an account for free, and a false absence would overcharge.
func TestS23VoterRefusesAFalseOrExpiredProofOfAPayee(t *testing.T) {
	n := newPricedNetwork()
	n.CommitBlock(1)
	payer, existing, absent := n.Accounts[0][0], n.Accounts[1][0].Address, newPayments(n, 1, 1, 1)[0].Payee
	getProof := func(payee protocol.Address) *protocol.PayeeProof {
		return codec.Clone(n.AttachWitness(n.NewTransfer(payer, payee, 1)).Witness.GetProofs()[0])
	}
	// The payer's own shard has no record of a remote payee, which must not pass for absence.
	wrongShard := n.States[0].ProvePayees(&protocol.HeaderProof{Root: protocol.RootProof{Header: protocol.RootHeader{Height: n.Root.Height}}}, []protocol.Address{existing})[0]
	for name, test := range map[string]struct {
		payee protocol.Address
		alter func(*protocol.PayeeProof)
	}{
		"absent payee exists":      {absent, func(p *protocol.PayeeProof) { p.Exists = true }},
		"absence without an inbox": {absent, func(p *protocol.PayeeProof) { p.Exists, p.Inbox = true, nil }},
		"record of another payee":  {absent, func(p *protocol.PayeeProof) { *p = *getProof(existing); p.Payee = absent }},
		"invented staged credit": {absent, func(p *protocol.PayeeProof) {
			p.Inbox.Bucket = protocol.InboxBucket{{Payment: protocol.Payment{Payee: absent, Amount: 1}}}
		}},
		"existing payee is absent": {existing, func(p *protocol.PayeeProof) { p.Exists = false }},
		"record beside an inbox":   {existing, func(p *protocol.PayeeProof) { p.Exists, p.Inbox = false, getProof(absent).Inbox }},
		"state of another shard":   {existing, func(p *protocol.PayeeProof) { *p = *wrongShard }},
		"later root block":         {existing, func(p *protocol.PayeeProof) { p.RootHeight++ }},
	} {
		proof := getProof(test.payee)
		test.alter(proof)
		block := appendTransfer(n.BuildBlock(0).Block, n.NewTransfer(payer, test.payee, 1).WithWitness(proof))
		require.ErrorIs(t, n.States[0].Validate(n.Root, block), ledger.ErrInvalidBlock, name)
	}

	transfer := n.AttachWitness(n.NewTransfer(payer, absent, 1))
	replaced := codec.Clone(n.BuildBlock(0, transfer).Block)
	replaced.Body.Transfers[0] = transfer.WithWitness(getProof(existing))
	_, replaced.Header.PayloadSize = replaced.Body.ComputeHashAndSize()
	require.ErrorContains(t, replaced.CheckPayload(), "the witnesses do not have the hash")
	for range protocol.MaxPayeeProofAge {
		require.NoError(t, n.States[0].CheckAdmission(n.Root, transfer))
		n.Root.AddBlock(time.Millisecond)
	}
	requireInadmissible(t, n, transfer, ledger.ErrUnusableWitness)
}

func TestS23WitnessesCountAgainstTheBlockLimit(t *testing.T) {
	n := newPricedNetwork()
	var draft ledger.Draft
	for _, transfer := range newBatches(n, n.Accounts[0][0], newPayments(n, 1, protocol.MaxBlockPayments, 1)) {
		draft.Transfers = append(draft.Transfers, n.AttachWitness(transfer))
	}
	execution, exclusions := n.States[0].Build(n.Root, draft)
	require.ErrorIs(t, exclusions[0].Err, ledger.ErrBlockFull)
	require.Less(t, execution.Block.Header.PayloadSize, uint32(2<<20))
	require.ErrorIs(t, verifyBlock(n.States[0], n.Root, appendTransfer(execution.Block, exclusions[0].Transfer)), ledger.ErrBlockFull)
}

// All payees are in one of the table's 16 partitions.
func TestS23PayeesTableIsBounded(t *testing.T) {
	const partitionCapacity = 16384
	n := newPricedNetwork()
	n.Genesis.Parameters.AccountPrice = 2
	n.BindGenesis()
	var payments []protocol.Payment
	for number := uint64(0); len(payments) <= partitionCapacity; number++ {
		if payee := newAddress(number); payee.AccountKey()[0] >= 240 && n.Root.Slots.GetOwner(payee) == 1 {
			payments = append(payments, protocol.Payment{Payee: payee, Amount: 1})
		}
	}
	for _, transfer := range newBatches(n, n.Accounts[0][0], payments[:partitionCapacity]) {
		n.CommitBlock(0, transfer)
	}
	require.Equal(t, partitionCapacity, n.States[0].CountRecords(protocol.TablePayees))
	require.Zero(t, n.CommitBlock(0, n.NewBatch(n.Accounts[0][0], payments[partitionCapacity])).State.CountRecords(protocol.TablePayees))
	n.CommitBlock(1)
	forgotten := n.NewBatch(n.Accounts[0][1], payments[0])
	requireInadmissible(t, n, forgotten, ledger.ErrPayeeUnproved)
	require.Empty(t, listChargedTransfers(n.CommitBlock(0, forgotten).Block.Body))
}
