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

// newProvedRunNetwork returns payments of 5 to the accounts of one partition of shard 1. Shard 0 has executed one more.
func newProvedRunNetwork(t *testing.T, version protocol.Version) (*ledgertest.Network, []protocol.Payment) {
	n := ledgertest.NewNetwork(2, 2, pricedFee)
	accounts := newPayments(n, 1, 4000, protocol.DevelopmentBalance)
	state, err := ledger.NewGenesisState(n.Genesis.Parameters, 1, accounts)
	require.NoError(t, err)
	n.States[1], n.Genesis.Shards[1] = state, state.Roots()
	n.Genesis.Parameters.AccountPrice, n.Genesis.ProtocolVersion = accountPrice, version
	n.BindGenesis()
	var payments []protocol.Payment
	for _, account := range accounts {
		if getPartition(account.Payee) == getPartition(accounts[0].Payee) {
			payments = append(payments, protocol.Payment{Payee: account.Payee, Amount: 5})
		}
	}
	require.NotNil(t, n.CommitBlock(0, n.NewBatch(n.Accounts[0][0], payments[0])).Block.Body.WitnessHash)
	return n, payments[1:]
}

func getPartition(address protocol.Address) byte {
	return address.AccountKey()[0] >> (8 - protocol.TableAccounts.GetLayout().PartitionBits)
}

func TestS23BlockStoresNoProofOfAPayeeInARememberedRun(t *testing.T) {
	n, payments := newProvedRunNetwork(t, protocol.Version5)
	n.CommitBlock(1) // The payee's record in a newer run does not matter.
	transfer := n.AttachWitness(newAnchoredBatch(n, n.Accounts[0][0], 50*pricedFee, payments[:50]...))
	require.Empty(t, transfer.Witness.GetProofs())
	require.Less(t, transfer.Witness.GetSize(), 50*700)
	for range 2 * protocol.MaxPayeeProofAge { // A leaf does not expire.
		n.Root.AddBlock(time.Millisecond)
	}
	execution := n.BuildBlock(0, transfer)
	require.Nil(t, execution.Block.Body.WitnessHash)
	require.Less(t, execution.Block.Header.PayloadSize, uint32(50*50))
	require.Empty(t, listChargedTransfers(execution.Block.Body))

	imported, stored := importChunks(t, n.Config, n.States[0].Header(), encodeChunks(n.States[0])), codec.Clone(execution.Block)
	require.NoError(t, verifyBlock(imported, n.Root, execution.Block))
	require.ErrorIs(t, verifyBlock(imported, n.Root, stored), ledger.ErrPayeeUnproved)
	replayed, err := imported.Execute(stored)
	require.NoError(t, err)
	require.Equal(t, execution.State.HeaderHash(), replayed.State.HeaderHash())
}

func TestS23FalseLeafCreatesNoAccount(t *testing.T) {
	n, payments := newProvedRunNetwork(t, protocol.Version5)
	payer, absent := n.Accounts[0][0], newPayments(n, 1, 4001, 5)[4000]
	final := &protocol.HeaderProof{Root: protocol.RootProof{Header: protocol.RootHeader{Height: n.Root.Height}}}
	proof := n.States[1].ProvePayees(final, []protocol.Address{payments[0].Payee})[0]
	leaf, _, _ := proof.FindLeaf()
	attachLeaf := func(payment protocol.Payment) *protocol.Transfer {
		return n.NewBatch(payer, payment).WithLeaves([]protocol.AccountLeaf{protocol.NewAccountLeaf(0, leaf)})
	}
	require.NoError(t, n.States[0].CheckAdmission(n.Root, attachLeaf(payments[0])))
	requireInadmissible(t, n, n.NewBatch(payer, absent), ledger.ErrPayeeUnproved)
	requireInadmissible(t, n, attachLeaf(absent), ledger.ErrPayeeUnproved)
	requireInadmissible(t, n, n.NewBatch(payer, payments[0], absent).WithLeaves(attachLeaf(payments[0]).Witness.GetLeaves()), ledger.ErrPayeeUnproved)
	key := absent.Payee.AccountKey()
	copy(leaf.Records, key[:])
	requireInadmissible(t, n, attachLeaf(absent), ledger.ErrPayeeUnproved)

	// An invented run is not remembered, even in a proof that its transfer does not need.
	invented := codec.Clone(proof)
	for _, node := range invented.Record.Nodes {
		if len(node.Runs) > 0 {
			node.Runs[0].Records = string(leaf.Records)
		}
	}
	invented.Payee = absent.Payee
	block := appendTransfer(n.BuildBlock(0).Block, n.NewTransfer(payer, absent.Payee, accountPrice).WithWitness(invented))
	require.ErrorIs(t, verifyBlock(n.States[0], n.Root, n.States[0].CompleteUnchecked(block)), protocol.ErrInvalidProof)
}

func TestS23Version4RemembersNoRunAndAcceptsNoLeaf(t *testing.T) {
	n, payments := newProvedRunNetwork(t, 0)
	require.Equal(t, 1, n.States[0].CountRecords(protocol.TablePayees))
	transfer := n.AttachWitness(n.NewBatch(n.Accounts[0][0], payments[0]))
	require.Empty(t, transfer.Witness.GetLeaves())
	leaf, _, _ := transfer.Witness.GetProofs()[0].FindLeaf()
	transfer = transfer.WithLeaves([]protocol.AccountLeaf{protocol.NewAccountLeaf(0, leaf)})
	requireInadmissible(t, n, transfer, ledger.ErrPayeeUnproved)
	_, err := n.States[0].Execute(appendTransfer(n.BuildBlock(0).Block, transfer))
	require.ErrorIs(t, err, ledger.ErrPayeeUnproved)
}

// Each proof of absence shows a leaf of many runs, and a bucket of staged credits.
func TestS23BlockHoldsATransferWhoseProofsExceedItsWeightLimit(t *testing.T) {
	for version, expected := range map[protocol.Version]error{0: ledger.ErrBlockFull, protocol.Version5: nil} {
		n := ledgertest.NewNetwork(2, 2, pricedFee)
		n.Genesis.Parameters.AccountPrice, n.Genesis.ProtocolVersion = 2, version
		n.BindGenesis()
		var payments []protocol.Payment
		for number := 0; len(payments) < 250+protocol.MaxPayees; number++ {
			if payee := (protocol.Address{7, 7, byte(number), byte(number >> 8)}); n.Root.Slots.GetOwner(payee) == 1 {
				payments = append(payments, protocol.Payment{Payee: payee, Amount: 1})
			}
		}
		inbound, _ := n.States[1].GetStreamEnds(0)
		staged := ledgertest.ForgeStagedDelivery(protocol.CreditClaim{Height: ledger.MaxStagedBatches}, 1, inbound, payments[:250])
		destination, _ := n.States[1].Build(n.Root, ledger.Draft{Staged: []*protocol.StagedDelivery{staged}})
		n.FinalizeBlock(destination)
		wide := n.AttachWitness(n.NewBatch(n.Accounts[0][0], payments[250:]...))
		require.Greater(t, wide.GetWeight(), protocol.MaxBlockPayments)

		ordinary := n.NewTransfer(n.Accounts[0][1], n.Accounts[0][0].Address, 5)
		execution, exclusions := n.States[0].Build(n.Root, ledger.Draft{Transfers: []*protocol.Transfer{ordinary, wide}})
		require.Equal(t, expected == nil, slices.Contains(execution.Block.Body.Transfers, wide), "%v", exclusions)
		require.ErrorIs(t, n.States[0].CheckAdmission(n.Root, wide), expected)
		require.NoError(t, verifyBlock(n.States[0], n.Root, codec.Clone(execution.Block)))
	}
}

// A faulty leader of shard 1 imports an invented account, which joins the run of a true one. That move fails, and a later one
// gives shard 1 the slot.
func TestS23ImportedRecordInARememberedRunProvesNoPayee(t *testing.T) {
	n := ledgertest.NewNetwork(3, 2, pricedFee)
	n.Genesis.Parameters.AccountPrice = accountPrice
	n.BindGenesis()
	payer, existing, payments := n.Accounts[0][0], n.Accounts[1][0].Address, newPayments(n, 2, 500, 5)
	invented := payments[slices.IndexFunc(payments, func(payment protocol.Payment) bool { return getPartition(payment.Payee) == getPartition(existing) })].Payee
	slots := []protocol.Slot{invented.Slot()}
	n.Root.Slots.Moves = []protocol.SlotMove{{Source: 2, Destination: 1, Slots: slots, StartHeight: 1}}
	block := n.BuildBlock(1).Block
	block.Body.SlotImport = &protocol.SlotImport{StartHeight: 1, Stage: protocol.ImportStaged, Slots: slots}
	block.Body.SlotImport.Records[protocol.TableAccounts] = protocol.AppendAccountRecord(nil, invented.AccountKey(), protocol.Account{})
	require.NoError(t, verifyBlock(n.States[1], n.Root, n.States[1].CompleteUnchecked(block)))
	execution, _ := n.States[1].Execute(block)
	n.FinalizeBlock(execution)

	proved := n.CommitBlock(0, n.NewTransfer(payer, existing, 5)).Block.Body.Transfers[0]
	leaf, _, _ := proved.Witness.GetProofs()[0].FindLeaf()
	transfer := n.NewTransfer(payer, invented, 5).WithLeaves([]protocol.AccountLeaf{protocol.NewAccountLeaf(0, leaf)})
	_, err := transfer.Witness.FindLeaf(0).ComputeRunHash(invented.AccountKey())
	require.NoError(t, err)
	requireInadmissible(t, n, transfer, ledger.ErrPayeeUnproved)
	for _, owner := range []protocol.ShardID{2, 1} {
		(&moveFixture{Network: n, move: &protocol.SlotMove{Slots: slots}}).endMove(owner)
		requireInadmissible(t, n, transfer, ledger.ErrPayeeUnproved)
		n.CommitBlock(0)
	}
	require.EqualValues(t, 1, n.Root.Slots.GetOwner(invented))
}
